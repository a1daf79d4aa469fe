package dev.tidewater.broker;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;

/** One direction of a call, as frames of AES-GCM. Each has its length in front, and its number as its nonce, so a key serves one stream. */
final class Frames {
    static final int MAX_BYTES = 16 << 10;

    private static final int TAG_BYTES = 16;
    private static final int NONCE_BYTES = 12;

    private final SecretKey key;
    private final int mode;
    private long count;

    private Frames(SecretKey key, int mode) {
        this.key = key;
        this.mode = mode;
    }

    private byte[] next(byte[] bytes, int offset, int length) throws IOException {
        try {
            Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
            byte[] nonce = ByteBuffer.allocate(NONCE_BYTES).putLong(count++).array();
            cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
            return cipher.doFinal(bytes, offset, length);
        } catch (GeneralSecurityException e) {
            throw new IOException("the other end does not have this broker's --peer-secret", e);
        }
    }

    static final class Out extends OutputStream {
        private final DataOutputStream wire;
        private final Frames frames;

        Out(DataOutputStream wire, SecretKey key) {
            this.wire = wire;
            frames = new Frames(key, Cipher.ENCRYPT_MODE);
        }

        @Override
        public void write(int oneByte) throws IOException {
            write(new byte[] {(byte) oneByte}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            for (int done = 0; done < length; done += MAX_BYTES) {
                byte[] frame = frames.next(bytes, offset + done, Math.min(MAX_BYTES, length - done));
                wire.writeShort(frame.length);
                wire.write(frame);
            }
        }

        @Override
        public void flush() throws IOException {
            wire.flush();
        }
    }

    /** It throws where the wire ends, since anybody on the way can end that. */
    static final class In extends InputStream {
        private final DataInputStream wire;
        private final Frames frames;
        private ByteBuffer opened = ByteBuffer.allocate(0);

        In(DataInputStream wire, SecretKey key) {
            this.wire = wire;
            frames = new Frames(key, Cipher.DECRYPT_MODE);
        }

        @Override
        public int read() throws IOException {
            return Byte.toUnsignedInt(unread().get());
        }

        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
            int some = length == 0 ? 0 : Math.min(length, unread().remaining());
            opened.get(into, offset, some);
            return some;
        }

        private ByteBuffer unread() throws IOException {
            while (!opened.hasRemaining()) {
                byte[] frame = new byte[wire.readUnsignedShort()];
                wire.readFully(frame);
                opened = ByteBuffer.wrap(frames.next(frame, 0, frame.length));
            }
            return opened;
        }
    }
}
