/** A worker node: its coordinator session, its data loops and the jobs that they host. */
package dev.gangway.worker;
