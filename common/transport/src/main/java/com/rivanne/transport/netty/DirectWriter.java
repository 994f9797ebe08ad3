package com.rivanne.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;

/**
 * Encrypts and writes to a native socket past its channel's pipeline, through two buffers that all
 * connections of one event loop share and that therefore stay in the CPU cache. Owned by that loop.
 */
final class DirectWriter {
  private static final int MAX_RECORD_BYTES = 16 << 10;
  private static final int MAX_RECORDS_PER_WRITE = 3;

  private final ByteBuffer plaintext = ByteBuffer.allocateDirect(MAX_RECORD_BYTES);
  private final ByteBuffer ciphertext =
      ByteBuffer.allocateDirect((MAX_RECORDS_PER_WRITE + 1) * MAX_RECORD_BYTES);
  private final ByteBuffer[] sources = {plaintext};

  /** Returns whether {@code channel} is native, and holds no bytes that a write would overtake. */
  static boolean canWrite(Channel channel) {
    ChannelOutboundBuffer queue = channel.unsafe().outboundBuffer();
    return channel instanceof UnixChannel && queue != null && queue.totalPendingWriteBytes() == 0;
  }

  /**
   * Encrypts a prefix of {@code bytes} from {@code offset} up to {@code endOffset}, offers it to
   * the socket, and returns the offset after it. The caller must queue {@link
   * #getUnwrittenCiphertext}.
   */
  int writePrefix(Channel channel, SSLEngine engine, byte[] bytes, int offset, int endOffset)
      throws IOException {
    int nextOffset = encryptPrefix(engine, bytes, offset, endOffset);
    Socket socket = (Socket) ((UnixChannel) channel).fd();
    ciphertext.position(socket.send(ciphertext, 0, ciphertext.limit()));
    return nextOffset;
  }

  /** As {@link #writePrefix}, but leaves all the ciphertext unwritten. */
  int encryptPrefix(SSLEngine engine, byte[] bytes, int offset, int endOffset) throws SSLException {
    int nextOffset = offset;
    ciphertext.clear();
    for (int count = 0; count < MAX_RECORDS_PER_WRITE && nextOffset < endOffset; count++) {
      plaintext.clear().put(bytes, nextOffset, Math.min(MAX_RECORD_BYTES, endOffset - nextOffset));
      plaintext.flip();
      SSLEngineResult result = engine.wrap(sources, 0, 1, ciphertext);
      if (result.getStatus() != SSLEngineResult.Status.OK || result.bytesProduced() == 0) {
        throw new SSLException("cannot encrypt a record: engine status " + result.getStatus());
      }
      nextOffset += result.bytesConsumed();
    }
    ciphertext.flip();
    return nextOffset;
  }

  /** Returns what the socket did not accept in the last write. */
  ByteBuffer getUnwrittenCiphertext() {
    return ciphertext;
  }
}
