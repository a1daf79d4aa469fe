package dev.tidewater.engine.state;

import java.util.ArrayList;
import java.util.List;

/** The pages that one range's next timers will need. They stay in memory, as far as a limit allows, until released. */
public final class KeptPages {
    private final Memory memory;
    private final List<CachedPage> pages = new ArrayList<>();
    private long bytes;

    KeptPages(Memory memory) {
        this.memory = memory;
    }

    /** How much it may hold. It depends on how many other ranges keep pages just now. */
    public long limitBytes() {
        return memory.keepingShare(!pages.isEmpty());
    }

    /** Adds the pages that the last call read, and returns how many bytes of them are new to it. */
    public long add(StateAccess access) {
        long wanted = 0;
        for (CachedPage page : access.pagesRead()) {
            if (!page.kept) {
                wanted += page.footprint();
                keep(page);
            }
        }
        return wanted;
    }

    public void release() {
        memory.keepers -= pages.isEmpty() ? 0 : 1;
        pages.forEach(page -> page.kept = false);
        pages.clear();
        memory.keptBytes -= bytes;
        bytes = 0;
    }

    private void keep(CachedPage page) {
        if (bytes < limitBytes() && memory.mayKeepMore()) {
            memory.keepers += pages.isEmpty() ? 1 : 0;
            page.kept = true;
            pages.add(page);
            bytes += page.footprint();
            memory.keptBytes += page.footprint();
        }
    }
}
