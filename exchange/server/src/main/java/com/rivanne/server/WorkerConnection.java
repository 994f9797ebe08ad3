package com.rivanne.server;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.SerialResponder;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/** Answers each frame of a connection from a worker, for a service that blocks. Loop-owned. */
public final class WorkerConnection implements ConnectionHandler {
  private final Executor worker;
  private final BiConsumer<ByteReader, ByteWriter> service;
  private final SerialResponder responder;

  /** {@code service} reads a request and writes its response. */
  public WorkerConnection(
      EventLoop loop, Executor worker, BiConsumer<ByteReader, ByteWriter> service) {
    this.responder = new SerialResponder(loop);
    this.worker = worker;
    this.service = service;
  }

  @Override
  public void onFrame(Connection connection, ByteReader frame) {
    responder.beginRequest(connection);
    byte[] request = frame.readBytes(frame.getRemaining());
    worker.execute(
        () -> {
          ByteWriter response = new ByteWriter();
          service.accept(new ByteReader(request), response);
          responder.sendResponse(connection, output -> output.writeBytes(response));
        });
  }
}
