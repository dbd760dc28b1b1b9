/** Keys, field values and decoded events, independent of the input format. */
package dev.gangway.operators.format.value;
