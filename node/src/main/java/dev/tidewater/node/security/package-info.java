/**
 * Who may talk to a node, and how it proves itself to others. {@link Secrets} is the directory that it all comes from,
 * {@link Defences} is what a node makes of that, and {@link Caller} is what a command makes of it. docs/security.md has the
 * threat model. No secret is ever an option's value, and no message from here quotes a file's contents.
 */
package dev.tidewater.node.security;
