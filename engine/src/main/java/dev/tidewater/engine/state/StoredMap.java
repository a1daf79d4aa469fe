package dev.tidewater.engine.state;

import dev.tidewater.api.Codec;
import dev.tidewater.api.MapState;
import dev.tidewater.engine.cell.CellNames;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A map is one cell for each entry, whose sub-key is the entry's key. */
record StoredMap<K, V>(StateAccess access, byte[] start, Codec<K> keyCodec, Codec<V> valueCodec)
        implements MapState<K, V> {

    @Override
    public @Nullable V get(K key) {
        return access.get(nameOf(key), valueCodec, true);
    }

    @Override
    public void put(K key, V value) {
        access.put(nameOf(key), valueCodec.encode(value));
    }

    @Override
    public void remove(K key) {
        access.put(nameOf(key), null);
    }

    @Override
    public List<Map.Entry<K, V>> entries() {
        return scan(start, CellNames.endOfState(start));
    }

    @Override
    public List<Map.Entry<K, V>> entries(K from, K until) {
        return scan(nameOf(from), nameOf(until));
    }

    @Override
    public void clear() {
        List<byte[]> names = new ArrayList<>();
        access.scan(
                start, CellNames.endOfState(start), (name, length, _, _, _) -> names.add(Arrays.copyOf(name, length)));
        names.forEach(name -> access.put(name, null));
    }

    private List<Map.Entry<K, V>> scan(byte[] from, byte[] until) {
        List<Map.Entry<K, V>> entries = new ArrayList<>();
        access.scan(
                from,
                until,
                (name, nameLength, value, valueStart, valueLength) -> entries.add(Map.entry(
                        StateAccess.decode(keyCodec, name, start.length, nameLength - start.length),
                        StateAccess.decode(valueCodec, value, valueStart, valueLength))));
        return entries;
    }

    private byte[] nameOf(K key) {
        byte[] subKey = keyCodec.encode(key);
        byte[] name = Arrays.copyOf(start, start.length + subKey.length);
        System.arraycopy(subKey, 0, name, start.length, subKey.length);
        return name;
    }
}
