/**
 * Writes a savepoint from state that comes from elsewhere. A source gives cells in any order to an {@link
 * dev.tidewater.node.importing.Import}, whose threads each sort the cells of some partitions and upload their runs.
 */
package dev.tidewater.node.importing;
