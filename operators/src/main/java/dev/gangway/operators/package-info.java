/** Small types that all operators share: sinks, routers, record counts and the check of a job's start. */
package dev.gangway.operators;
