package dev.tidewater.engine.protocol.store;

import dev.tidewater.engine.port.Disk;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.StoreChallenge;
import dev.tidewater.engine.protocol.StoreMarker;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A store whose uploads fail unless they went to the job's own, and which deletes nothing from any other. Reads need no
 * guard, since no two files ever have the same name. Thread-safe.
 */
final class GuardedStore implements ObjectStore {
    /** A call that has not returned. Only the loop reads and writes its time. */
    static final class Call {
        final String what;
        final long bytes;
        OptionalLong firstSeenNanos = OptionalLong.empty();

        Call(String what, long bytes) {
            this.what = what;
            this.bytes = bytes;
        }
    }

    private interface Write {
        void run() throws IOException;
    }

    private final ObjectStore store;
    private final PlaceWatch place;
    private final Set<Call> calls = ConcurrentHashMap.newKeySet();
    private final AtomicLong answers = new AtomicLong();
    private volatile Optional<StoreMarker> expected = Optional.empty();
    private volatile Optional<String> mismatch = Optional.empty();

    private volatile Optional<StoreChallenge> challenge = Optional.empty();
    private volatile Optional<StoreChallenge> met = Optional.empty();
    private volatile boolean needsChallenge;
    private volatile boolean disputes;

    /** On a leader: how often its store had been exchanged when its workers last showed that they have the same. */
    private volatile long sharedAt = -1;

    GuardedStore(ObjectStore store) {
        this.store = store;
        this.place = new PlaceWatch(this);
    }

    Optional<StoreMarker> expected() {
        return expected;
    }

    void expect(StoreMarker marker) {
        expected = Optional.of(marker);
    }

    void expect(StoreChallenge next) {
        challenge = Optional.of(next);
    }

    Optional<StoreChallenge> challenge() {
        return challenge;
    }

    Optional<StoreChallenge> met() {
        return met;
    }

    void requireChallenge() {
        needsChallenge = true;
    }

    long exchanges() {
        return place.exchanges();
    }

    void sharedAt(long exchanges) {
        sharedAt = exchanges;
    }

    /** A worker learns that from a challenge, and a leader from its workers. */
    boolean isShared() {
        return needsChallenge || sharedAt == place.exchanges();
    }

    boolean disputes() {
        return disputes;
    }

    /** Why the store was not the job's when it last answered, if it was not. */
    Optional<String> mismatch() {
        return mismatch;
    }

    /** How many requests the store has answered. */
    long answers() {
        return answers.get();
    }

    Collection<Call> calls() {
        return calls;
    }

    /** Returns the marker that it looked for. Listing costs more, and is needed only once that marker has been replaced. */
    StoreMarker verify() throws IOException {
        StoreMarker marker = expected.orElseThrow(() -> new IOException("the job's store has no marker yet"));
        Optional<PlaceWatch.Sighting> sighting = place.lookFor(marker);
        if (sighting.isEmpty()) {
            List<String> markers = list(marker.prefix());
            if (!marker.isMetBy(markers)) {
                throw wrongStore(
                        marker,
                        markers.isEmpty() ? "it has no marker of that job" : "it is a copy that is out of date");
            }
            sighting = place.lookFor(markers.stream()
                    .flatMap(name -> StoreMarker.parse(name).stream())
                    .max(Comparator.comparingLong(StoreMarker::number))
                    .orElse(marker));
        }
        checkPlace(sighting.orElseThrow(() -> new IOException("the store's marker was replaced while it was read")));
        Optional<StoreChallenge> open = challenge;
        if (open.isPresent() && !open.equals(met)) {
            answer(open.get(), marker);
        }
        mismatch = Optional.empty();
        disputes = false;
        return marker;
    }

    /** Also fails on a leader that may be alone with a copy. */
    void verifyShared() throws IOException {
        verify();
        if (!isShared()) {
            throw new IOException("the workers have yet to show that " + location() + " is their store too");
        }
    }

    private void checkPlace(PlaceWatch.Sighting sighting) throws IOException {
        if (!needsChallenge) {
            place.follow(sighting);
        } else if (!place.accepts(sighting)) {
            throw wrongStore(
                    sighting.marker(), "it has been exchanged for a copy, to which no controller has written since");
        }
    }

    /** A later marker overrules a challenge, whose leader may itself have had a copy. */
    private void answer(StoreChallenge open, StoreMarker marker) throws IOException {
        if (size(open.name()).isPresent()
                || open.isMetBy(list(open.prefix()))
                || open.successor().isMetBy(list(marker.prefix()))) {
            met = Optional.of(open);
        } else if (open.marker().isAtLeast(marker)) {
            throw wrongStore(
                    marker,
                    "it lacks what the leading controller has just written, so one of the two has a copy",
                    met.isPresent());
        }
    }

    private IOException wrongStore(StoreMarker marker, String evidence) {
        return wrongStore(marker, evidence, false);
    }

    private IOException wrongStore(StoreMarker marker, String evidence, boolean mayBeTheOriginal) {
        disputes = mayBeTheOriginal;
        String why = "the store " + location() + " is not the one that job " + marker.instance() + " uses: " + evidence;
        mismatch = Optional.of(why);
        return new IOException(why);
    }

    @Override
    public void upload(String name, Disk disk, long size) throws IOException {
        write("an upload", name, size, () -> store.upload(name, disk, size));
    }

    @Override
    public void copy(String from, String to, long size) throws IOException {
        write("a copy", to, size, () -> store.copy(from, to, size));
    }

    /** A mount can change during a write. It would have to change twice for the marker and then the object to be found. */
    private void write(String what, String name, long size, Write write) throws IOException {
        if (mismatch.isPresent()) {
            verify();
        }
        if (needsChallenge && met.isEmpty()) {
            throw new IOException(
                    "the store " + location()
                            + " may be a copy, since no controller has been able to write to the job's own since this worker joined");
        }
        track(what, size, () -> {
            write.run();
            return Result.Done.DONE;
        });
        verify();
        if (!size(name).equals(OptionalLong.of(size))) {
            throw new IOException("the store " + location() + " does not have " + name + " after its upload");
        }
    }

    @Override
    public byte[] read(String name, long position, int length) throws IOException {
        return track("a read", length, () -> store.read(name, position, length));
    }

    @Override
    public byte[] readInBulk(String name, long position, int length) throws IOException {
        return track("a read", length, () -> store.readInBulk(name, position, length));
    }

    @Override
    public void download(String name, long position, int length, Disk disk) throws IOException {
        track("a read", length, () -> {
            store.download(name, position, length, disk);
            return Result.Done.DONE;
        });
    }

    @Override
    public void delete(String name) throws IOException {
        deleteAll(List.of(name));
    }

    @Override
    public void deleteAll(List<String> names) throws IOException {
        verifyShared();
        store.deleteAll(names);
    }

    @Override
    public SortedMap<String, Long> sizes(String prefix) throws IOException {
        return answered(store.sizes(prefix));
    }

    @Override
    public OptionalLong size(String name) throws IOException {
        return answered(store.size(name));
    }

    @Override
    public OptionalLong writtenMillis(String name) throws IOException {
        return answered(store.writtenMillis(name));
    }

    @Override
    public String place() throws IOException {
        return store.place();
    }

    @Override
    public String location() {
        return store.location();
    }

    private <T> T answered(T answer) {
        answers.incrementAndGet();
        return answer;
    }

    private <T> T track(String what, long bytes, Tasks.Task<T> work) throws IOException {
        Call call = new Call(what, bytes);
        calls.add(call);
        try {
            return answered(work.run());
        } finally {
            calls.remove(call);
        }
    }
}
