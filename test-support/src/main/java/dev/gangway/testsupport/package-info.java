/** Code that the tests of several modules share. */
package dev.gangway.testsupport;
