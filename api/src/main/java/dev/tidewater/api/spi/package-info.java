/**
 * What the engine, the codecs and the tools share with the API: how state that expires is laid out, and how the formats of records
 * are compared. A job has no need of this package, and any release may change it.
 */
package dev.tidewater.api.spi;
