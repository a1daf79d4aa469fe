package dev.tidewater.node.setup;

/** Knows the threads that a job's jars have started for themselves, by who created them. */
final class JobThreads {
    private static final StackWalker WALKER = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    private static final InheritableThreadLocal<Boolean> IS_JOBS = new InheritableThreadLocal<>() {
        /** Runs on the creating thread. A pool of the JDK's that replaces a thread has no other code on its stack. */
        @Override
        protected Boolean childValue(Boolean parentIsJobs) {
            return WALKER.walk(frames -> frames.map(StackWalker.StackFrame::getDeclaringClass)
                    .filter(type -> !type.getModule().isNamed() && !type.equals(getClass()))
                    .findFirst()
                    .map(creator -> creator.getClassLoader() instanceof JobClassLoader)
                    .orElse(parentIsJobs));
        }
    };

    private JobThreads() {}

    /** To be called on a thread of ours before it runs a job's code. The threads that descend from it need not. */
    static void watchCurrent() {
        IS_JOBS.set(false);
    }

    static boolean includeCurrent() {
        return Boolean.TRUE.equals(IS_JOBS.get());
    }
}
