package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** A codec around others, whose format is made of theirs, so that an upgrade is checked through it. */
interface Wrapper<T> extends Codec<T> {
    /** Its own part of the bytes, with a version. */
    String layout();

    @Override
    List<Codec<?>> parts();

    @Override
    default String format() {
        List<String> formats = parts().stream().map(Codec::format).toList();
        return formats.contains("") ? "" : layout() + " of " + String.join(" or ", formats);
    }

    /** Every combination of what its parts read. */
    @Override
    default Set<String> olderFormats() {
        List<String> formats = List.of(layout());
        String joint = " of ";
        for (Codec<?> part : parts()) {
            List<String> longer = new ArrayList<>();
            for (String start : formats) {
                longer.add(start + joint + part.format());
                for (String older : part.olderFormats()) {
                    longer.add(start + joint + older);
                }
            }
            formats = longer;
            joint = " or ";
        }
        return Set.copyOf(formats.subList(1, formats.size()));
    }
}
