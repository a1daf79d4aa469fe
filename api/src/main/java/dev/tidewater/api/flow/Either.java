package dev.tidewater.api.flow;

import java.util.function.Function;

/** A record from one of two {@linkplain KeyedFlow#connect connected} flows. */
public sealed interface Either<L, R> {
    <T> T fold(Function<? super L, ? extends T> ifLeft, Function<? super R, ? extends T> ifRight);

    /** From the flow on which {@code connect} was called. */
    record Left<L, R>(L value) implements Either<L, R> {
        @Override
        public <T> T fold(Function<? super L, ? extends T> ifLeft, Function<? super R, ? extends T> ifRight) {
            return ifLeft.apply(value);
        }
    }

    /** From the flow that was passed to it. */
    record Right<L, R>(R value) implements Either<L, R> {
        @Override
        public <T> T fold(Function<? super L, ? extends T> ifLeft, Function<? super R, ? extends T> ifRight) {
            return ifRight.apply(value);
        }
    }
}
