/** The HTTP API, which every node serves alike. It only translates: routing and consistency are the engine's. */
package dev.tidewater.node.http;
