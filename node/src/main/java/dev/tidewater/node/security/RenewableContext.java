package dev.tidewater.node.security;

import dev.tidewater.adapters.tls.Identity;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLContextSpi;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;

/** The API's server takes one context for life, so it is given one that stands for the newest. */
final class RenewableContext extends SSLContextSpi {
    private volatile SSLContext newest;

    RenewableContext(Identity identity) throws GeneralSecurityException {
        newest = contextOf(identity);
    }

    void renew(Identity identity) throws GeneralSecurityException {
        newest = contextOf(identity);
    }

    SSLContext asContext() {
        return new SSLContext(this, newest.getProvider(), newest.getProtocol()) {};
    }

    @Override
    protected void engineInit(KeyManager[] keys, TrustManager[] trust, SecureRandom random) {
        throw new UnsupportedOperationException("this context changes only by renewal");
    }

    @Override
    protected SSLEngine engineCreateSSLEngine() {
        return newest.createSSLEngine();
    }

    @Override
    protected SSLEngine engineCreateSSLEngine(String host, int port) {
        return newest.createSSLEngine(host, port);
    }

    @Override
    protected SSLSocketFactory engineGetSocketFactory() {
        return newest.getSocketFactory();
    }

    @Override
    protected SSLServerSocketFactory engineGetServerSocketFactory() {
        return newest.getServerSocketFactory();
    }

    @Override
    protected SSLSessionContext engineGetServerSessionContext() {
        return newest.getServerSessionContext();
    }

    @Override
    protected SSLSessionContext engineGetClientSessionContext() {
        return newest.getClientSessionContext();
    }

    private static SSLContext contextOf(Identity identity) throws GeneralSecurityException {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(identity.keyManagers(), new TrustManager[0], null);
        return context;
    }
}
