/** The engine on real things: this is the one place where its ports meet their adapters. */
package dev.tidewater.node.host;
