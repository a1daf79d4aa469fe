/**
 * Options from a file and from the environment. It works from the commands' own declarations and adds to the command line before
 * that is parsed, so a new option needs no code here and is checked in the same way wherever it came from.
 */
package dev.tidewater.node.config;
