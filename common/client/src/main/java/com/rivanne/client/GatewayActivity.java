package com.rivanne.client;

/**
 * Whether any session of one event loop has had a frame from a gateway in the current tick. Write
 * pacing or a TCP retransmission silences single connections of a gateway that is alive.
 */
final class GatewayActivity {
  boolean receivedFrame;
}
