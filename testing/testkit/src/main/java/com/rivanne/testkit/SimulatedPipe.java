package com.rivanne.testkit;

import com.rivanne.testkit.SimulatedNetwork.Channel;
import com.rivanne.testkit.SimulatedNetwork.Route;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One direction of a connection: the frames in transit, then those in the receiver's buffer. */
final class SimulatedPipe {
  private final Simulator simulator;
  private final Channel channel;
  private final Deque<Packet> packetsInTransit = new ArrayDeque<>();
  private final Queue<byte[]> receivedFrames = new ArrayDeque<>();
  private Runnable arrivalListener = () -> {};
  private long unreadBytes;
  private boolean transmitting;
  private boolean endReceived;

  SimulatedPipe(Simulator simulator, Route route, int serviceId) {
    this.simulator = simulator;
    channel = new Channel(route, serviceId);
  }

  Route getRoute() {
    return channel.route();
  }

  void setArrivalListener(Runnable listener) {
    arrivalListener = listener;
  }

  /** Sends {@code frame}, header included. It never overtakes an earlier frame. */
  void sendFrame(byte[] frame, long delayNs) {
    unreadBytes += frame.length;
    sendPacket(
        frame,
        delayNs
            + simulator.getNetwork().getAddedDelayNs(getRoute())
            + simulator.getNetwork().drawRetransmissionDelayNs(getRoute()));
  }

  void sendEnd() {
    sendPacket(null, simulator.getNetwork().drawDelayNs());
  }

  /** Returns the bytes that do not fit into the socket buffers. */
  long getQueuedBytes() {
    return Math.max(0, unreadBytes - simulator.getNetwork().getSocketBufferBytes());
  }

  int getFrameCountInTransit() {
    return packetsInTransit.size();
  }

  /** Drops the frames that the socket has not accepted, and at least the last {@code minCount}. */
  void dropLastFrames(int minCount) {
    int droppedCount = 0;
    while (!packetsInTransit.isEmpty() && (droppedCount < minCount || getQueuedBytes() > 0)) {
      releaseFrame(packetsInTransit.removeLast().frame());
      droppedCount++;
    }
  }

  byte @Nullable [] pollFrame() {
    byte[] frame = receivedFrames.poll();
    releaseFrame(frame);
    return frame;
  }

  boolean isAtEnd() {
    return endReceived && receivedFrames.isEmpty();
  }

  private void releaseFrame(byte @Nullable [] frame) {
    unreadBytes -= frame == null ? 0 : frame.length;
  }

  private void sendPacket(byte @Nullable [] frame, long delayNs) {
    packetsInTransit.add(new Packet(simulator.getTimeNs() + delayNs, frame));
    transmitNextPacket();
  }

  private void transmitNextPacket() {
    if (!transmitting && !packetsInTransit.isEmpty()) {
      transmitting = true;
      long delayNs = packetsInTransit.element().arrivalNs() - simulator.getTimeNs();
      simulator.getNetwork().sendPacket(channel, delayNs, this::receivePackets);
    }
  }

  private void receivePackets() {
    transmitting = false;
    while (!packetsInTransit.isEmpty()
        && packetsInTransit.element().arrivalNs() <= simulator.getTimeNs()) {
      byte[] frame = packetsInTransit.remove().frame();
      if (frame == null) {
        endReceived = true;
      } else {
        receivedFrames.add(frame);
      }
    }
    transmitNextPacket();
    arrivalListener.run();
  }

  /** A null {@code frame} ends the stream. */
  private record Packet(long arrivalNs, byte @Nullable [] frame) {}
}
