package com.rivanne.testkit;

import com.rivanne.codec.ByteWriter;
import com.rivanne.transport.Connection;
import com.rivanne.transport.FrameEncoder;

/**
 * A connection without a socket, whose frames stay in {@link #output} until a caller takes them.
 */
public abstract class BufferedConnection implements Connection {
  public final FrameEncoder output;

  protected BufferedConnection(int retainedCapacityBytes) {
    output = new FrameEncoder(retainedCapacityBytes);
  }

  @Override
  public int getPeerNodeId() {
    return NO_NODE;
  }

  @Override
  public ByteWriter beginFrame() {
    return output.beginFrame();
  }

  @Override
  public ByteWriter beginOrExtendFrame(long header) {
    return output.beginOrExtendFrame(header);
  }

  @Override
  public void endFrame() {
    output.endFrame();
  }

  @Override
  public long getQueuedBytes() {
    return output.getLength();
  }

  @Override
  public void setReadingEnabled(boolean enabled) {}
}
