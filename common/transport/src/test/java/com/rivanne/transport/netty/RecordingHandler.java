package com.rivanne.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteReader;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Lets a test thread wait for the events of one connection. */
final class RecordingHandler implements ConnectionHandler {
  static final long TIMEOUT_SECONDS = 30;

  private final CompletableFuture<Connection> opened = new CompletableFuture<>();
  private final CompletableFuture<String> closeReason = new CompletableFuture<>();
  private final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();

  @Override
  public void onOpen(Connection connection) {
    opened.complete(connection);
  }

  @Override
  public void onFrame(Connection connection, ByteReader frame) {
    frames.add(frame.readBytes(frame.getRemaining()));
  }

  @Override
  public void onClose(Connection connection, String reason) {
    assertThat(closeReason.complete(reason)).as("first onClose call").isTrue();
  }

  int getFrameCount() {
    return frames.size();
  }

  boolean wasOpened() {
    return opened.isDone();
  }

  Connection awaitOpen() throws Exception {
    return opened.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  byte[] awaitFrame() throws InterruptedException {
    return frames.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  String awaitCloseReason() throws Exception {
    return closeReason.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }
}
