/** Touches heap pages in advance, and runs deep recursions on a large stack. */
package dev.gangway.runtime.memory;
