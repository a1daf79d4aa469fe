/** The JSON that nodes and commands exchange. Outside scripts read it, so it changes apart from the engine's types. */
package dev.tidewater.node.document;
