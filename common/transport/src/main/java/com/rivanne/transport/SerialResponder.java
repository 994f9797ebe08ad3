package com.rivanne.transport;

import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import java.util.function.Consumer;

/** Limits one connection to one unanswered request, which any thread may answer. */
public final class SerialResponder {
  private final EventLoop loop;
  private boolean responsePending;

  /** {@code loop} owns the connection. */
  public SerialResponder(EventLoop loop) {
    this.loop = loop;
  }

  /** Throws if the previous request is unanswered, or the peer does not read. Call on the loop. */
  public void beginRequest(Connection connection) {
    if (responsePending || connection.getQueuedBytes() > Connection.MAX_FRAME_BYTES) {
      throw new MalformedDataException("a request must wait for the previous response");
    }
    responsePending = true;
  }

  /** Sends the frame that {@code encoder} later writes on the loop. Thread-safe. */
  public void sendResponse(Connection connection, Consumer<ByteWriter> encoder) {
    loop.execute(
        () -> {
          responsePending = false;
          connection.sendAnswer(encoder);
        });
  }
}
