package com.rivanne.transport;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The connection of a request that another event loop may answer, and the loop that owns it. */
public record Requester(EventLoop loop, Connection connection) {
  /** Sends the frame that {@code encoder} later writes on the owning loop. Thread-safe. */
  public void sendFrame(Consumer<ByteWriter> encoder) {
    loop.execute(() -> connection.sendAnswer(encoder));
  }

  /**
   * Serves {@code serviceId} on every loop of {@code host}, each of which calls {@code handler}.
   */
  public static void listenOnAllLoops(
      Host host, int serviceId, BiConsumer<Requester, ByteReader> handler) {
    for (int loopIndex = 0; loopIndex < host.getEventLoops().size(); loopIndex++) {
      EventLoop loop = host.getEventLoops().get(loopIndex);
      host.listen(
          loopIndex,
          serviceId,
          accepted ->
              (connection, frame) -> handler.accept(new Requester(loop, connection), frame));
    }
  }
}
