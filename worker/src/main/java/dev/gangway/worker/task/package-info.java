/** The tasks of one member, their scheduling on a data loop, barriers and epoch reports. */
package dev.gangway.worker.task;
