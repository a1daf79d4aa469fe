package dev.tidewater.node.http;

/**
 * The memory that the answers to reads may take on one node, from when they arrive until their callers have them. Any number
 * of callers may ask for large answers, and be slow to take them. Thread-safe.
 */
public final class AnswerRoom {
    /** What to tell a caller for whom there is none. */
    public static final String FULL = "this node holds too many large answers; try again, or ask another";

    /** Each request may have this much whatever the others hold, since connections are limited too. */
    private static final long FREE_BYTES = 8 << 10;

    private final long limitBytes;
    private long usedBytes;

    public AnswerRoom(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    public Claim newClaim() {
        return new Claim();
    }

    /** One request's share. */
    public final class Claim {
        private long bytes;
        private boolean released;

        private Claim() {}

        /** Returns false if there is no room. A request that is alone always has it, since its own size has a limit. */
        public boolean take(long moreBytes) {
            synchronized (AnswerRoom.this) {
                long others = usedBytes - counted(bytes);
                long wanted = counted(bytes + moreBytes);
                if (released || (wanted > 0 && others > 0 && others + wanted > limitBytes)) {
                    return false;
                }
                resize(bytes + moreBytes);
                return true;
            }
        }

        void keepAtMost(long mostBytes) {
            synchronized (AnswerRoom.this) {
                resize(Math.min(bytes, mostBytes));
            }
        }

        /** After this it takes no more. */
        void release() {
            synchronized (AnswerRoom.this) {
                resize(0);
                released = true;
            }
        }

        private void resize(long newBytes) {
            usedBytes += counted(newBytes) - counted(bytes);
            bytes = newBytes;
        }

        private static long counted(long bytes) {
            return Math.max(0, bytes - FREE_BYTES);
        }
    }
}
