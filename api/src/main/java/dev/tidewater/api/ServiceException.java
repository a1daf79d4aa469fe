package dev.tidewater.api;

import java.util.concurrent.TimeoutException;

/** A {@link Service} gave no answer. The cause is what its handler threw, or a {@link TimeoutException}. */
public final class ServiceException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public ServiceException(String service, Throwable cause) {
        super("service '" + service + "' failed: " + cause, cause);
    }
}
