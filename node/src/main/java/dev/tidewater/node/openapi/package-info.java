/**
 * The API's description. The words are in {@code openapi.yaml}; who may call what comes from the table of routes, and the
 * schemas from the records that are sent, so that neither can drift.
 */
package dev.tidewater.node.openapi;
