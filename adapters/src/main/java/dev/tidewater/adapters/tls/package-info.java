/** Certificates and keys: reading and writing them as PEM, telling who is one of us, and making some for development. */
package dev.tidewater.adapters.tls;
