package com.rivanne.transport.netty;

import io.netty.channel.unix.Socket;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;

/**
 * Reads and decrypts from a native socket past its channel's pipeline, whose objects are rarely in
 * the CPU cache. All connections of one event loop share its two buffers. Owned by that loop. See
 * journal/decisions/performance/system-calls.md.
 */
final class DirectReader {
  private static final int MAX_RECORD_BYTES = 16 << 10;

  private final ByteBuffer ciphertext = ByteBuffer.allocateDirect(Sockets.READ_BYTES);
  // A read may also complete a record that the engine holds.
  private final ByteBuffer plaintext =
      ByteBuffer.allocateDirect(Sockets.READ_BYTES + 2 * MAX_RECORD_BYTES);
  private final ByteBuffer[] sources = {ciphertext};
  private final ByteBuffer[] destinations = {plaintext};

  /**
   * BoringSSL keeps an incomplete record itself, so its pipeline holds no bytes that a direct read
   * would overtake. The JDK's engine leaves such a record to the pipeline.
   */
  static boolean supportsEngine(SSLEngine engine) {
    return engine instanceof ReferenceCountedOpenSslEngine;
  }

  /**
   * Reads at most {@link Sockets#READ_BYTES}, and returns their number, or -1 at the end of the
   * input.
   */
  int readCiphertext(Socket socket) throws IOException {
    int byteCount = socket.recv(ciphertext, 0, ciphertext.capacity());
    ciphertext.clear().limit(Math.max(0, byteCount));
    return byteCount;
  }

  /**
   * Returns the content of the records that the last read completed, valid until the next call.
   * Input after the peer's closing message is ignored, as in the pipeline.
   */
  ByteBuffer decryptRecords(SSLEngine engine) throws SSLException {
    plaintext.clear();
    while (ciphertext.hasRemaining()) {
      SSLEngineResult result =
          ((ReferenceCountedOpenSslEngine) engine).unwrap(sources, destinations);
      if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
        break;
      }
      // After the handshake, the engine has something to send only as the alert of a failure.
      if (result.getHandshakeStatus() == SSLEngineResult.HandshakeStatus.NEED_WRAP
          || result.bytesConsumed() + result.bytesProduced() == 0) {
        throw new SSLException("cannot decrypt a record: engine status " + result.getStatus());
      }
    }
    return plaintext.flip();
  }
}
