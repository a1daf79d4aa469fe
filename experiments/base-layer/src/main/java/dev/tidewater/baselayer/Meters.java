package dev.tidewater.baselayer;

import dev.tidewater.engine.cell.CellNames;
import dev.tidewater.engine.cell.CellWriter;
import dev.tidewater.engine.cell.Groups;
import dev.tidewater.engine.cell.PageQuery;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.wire.ByteWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The sections and queries that the metering job gives one range. Every instance of one size gives the same. */
final class Meters {
    static final byte[] HEAD = CellNames.startOf("meter");
    private static final byte[] SLOTS = CellNames.startOf("slots");
    private static final int DAY = 96;
    private static final int DAYS = 35;
    private static final int HEAD_BYTES = 45;
    private static final int GROUPS_PER_SECTION = 500;
    private static final int COMMITS_PER_ROUND = 3000;
    private static final int EVENTS_PER_COMMIT = 30;

    /** What one snapshot takes. */
    record Snapshot(List<byte[]> sections, long cells) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final byte[][] keys;
    private final double[] zipf;
    private final CellWriter cells = new CellWriter();
    private final ByteWriter section = new ByteWriter(1 << 20);
    private final ByteWriter value = new ByteWriter(64);
    private final byte[] name = Arrays.copyOf(SLOTS, SLOTS.length + Long.BYTES);
    private List<byte[]> sections = new ArrayList<>();
    private long cellCount;
    private long oldest = 1_995_000;
    private long loadedProfiles;

    Meters(int count) {
        keys = new byte[count][];
        Arrays.setAll(keys, i -> "meter-%07d".formatted(i).getBytes(StandardCharsets.UTF_8));
        zipf = new double[count];
        Arrays.setAll(zipf, i -> (i == 0 ? 0 : zipf[i - 1]) + 1.0 / (i + 1));
    }

    boolean isLoaded() {
        return loadedProfiles == (long) keys.length * DAYS;
    }

    /** History comes a day at a time for all meters, so each meter's slots spread over many snapshots. */
    Snapshot load() {
        long bytes = 0;
        while (!isLoaded() && bytes < Settings.DEFAULTS.snapshotJournalBytes()) {
            long first = oldest + loadedProfiles / keys.length * DAY;
            addHead();
            for (int i = 0; i < DAY; i++) {
                addSlot(first + i);
            }
            bytes += cells.size();
            endGroup((int) (loadedProfiles++ % keys.length));
            if (loadedProfiles % GROUPS_PER_SECTION == 0) {
                endSection();
            }
        }
        return take();
    }

    /** Thirty seconds of readings, whose meters follow Zipf's law. A commit holds each meter once. */
    Snapshot readings() {
        for (int commit = 0; commit < COMMITS_PER_ROUND; commit++) {
            for (int meter : IntStream.generate(this::busyMeter)
                    .limit(EVENTS_PER_COMMIT)
                    .distinct()
                    .toArray()) {
                addHead();
                endGroup(meter);
            }
            endSection();
        }
        return take();
    }

    /** Every meter closes a slot and forgets its oldest. */
    Snapshot crossing() {
        for (int meter = 0; meter < keys.length; meter++) {
            addHead();
            cells.add(nameOf(oldest), name.length, name, 0, -1);
            cellCount++;
            addSlot(oldest + DAYS * DAY);
            endGroup(meter);
        }
        oldest++;
        return take();
    }

    PageQuery head(int meter) {
        return new PageQuery(keys[meter], HEAD, CellNames.after(HEAD), 128);
    }

    /** What a map's get asks for: a slot, and the next few. */
    PageQuery slot(int meter) {
        byte[] from = nameOf(oldest + random.nextInt(DAYS * DAY)).clone();
        return new PageQuery(keys[meter], from, CellNames.endOfState(SLOTS), 128);
    }

    /** The engine never asks for just one slot, but it could. */
    PageQuery exactSlot(int meter) {
        byte[] from = slot(meter).from();
        return new PageQuery(keys[meter], from, CellNames.after(from), 128);
    }

    /** It starts before the oldest slot, so a deletion that was lost would show. */
    PageQuery history(int meter) {
        return new PageQuery(keys[meter], nameOf(oldest - DAY).clone(), CellNames.endOfState(SLOTS), 64 << 10);
    }

    int anyMeter() {
        return random.nextInt(keys.length);
    }

    private int busyMeter() {
        int found = Arrays.binarySearch(zipf, random.nextDouble(zipf[zipf.length - 1]));
        return found < 0 ? -found - 1 : found;
    }

    private void addHead() {
        byte[] head = new byte[HEAD_BYTES];
        random.nextBytes(head);
        cells.add(HEAD, HEAD.length, head, 0, head.length);
        cellCount++;
    }

    private void addSlot(long slot) {
        value.truncate(0);
        value.writeVarLong(random.nextInt(100, 501)).writeInt(random.nextInt()).writeInt(random.nextInt());
        cells.add(nameOf(slot), name.length, value.array(), 0, value.size());
        cellCount++;
    }

    private byte[] nameOf(long slot) {
        return ByteBuffer.wrap(name)
                .putLong(SLOTS.length, slot ^ Long.MIN_VALUE)
                .array();
    }

    private void endGroup(int meter) {
        Groups.write(section, Keys.hash(keys[meter]), keys[meter], cells);
        cells.clear();
    }

    private void endSection() {
        sections.add(section.toArray());
        section.truncate(0);
    }

    private Snapshot take() {
        endSection();
        Snapshot snapshot = new Snapshot(sections, cellCount);
        sections = new ArrayList<>();
        cellCount = 0;
        return snapshot;
    }
}
