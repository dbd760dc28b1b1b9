/** Projects decoded events to the records that the shuffle carries, and routes them. */
package dev.gangway.operators.event;
