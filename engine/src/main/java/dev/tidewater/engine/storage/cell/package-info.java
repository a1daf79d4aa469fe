/**
 * State as bytes. A cell is (key, name) → value, where the name is a state's name, a zero byte and a sub-key.
 *
 * <p>One encoding serves memory, the journal, the network and files. <em>Cells</em> are one key's cells in the order of
 * their names, each sharing a prefix with the one before. A <em>group</em> is a key with some cells. A <em>page</em> is
 * all the cells that a key has between two names, so it also says which do not exist.
 *
 * <p>For example, a meter's map {@code slots} has entries at 5 and 9. A page from 5 up to 10 holds two cells, so a read of slot 7 finds
 * it absent with no further load. A read of slot 12 is outside the page, and needs a {@code PageQuery}.
 */
package dev.tidewater.engine.storage.cell;
