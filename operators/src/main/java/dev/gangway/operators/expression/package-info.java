/** Evaluates the conditions of a job's rules. */
package dev.gangway.operators.expression;
