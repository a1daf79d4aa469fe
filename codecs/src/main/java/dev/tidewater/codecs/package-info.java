/**
 * Codecs for JSON, Protobuf and Avro. Each needs only its own library, which the job brings in its jar. Bytes that are not
 * a value are always a {@link dev.tidewater.api.BadRecordException}, however they are malformed.
 */
package dev.tidewater.codecs;
