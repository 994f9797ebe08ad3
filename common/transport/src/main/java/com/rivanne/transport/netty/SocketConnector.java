package com.rivanne.transport.netty;

import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Opens one socket to the first address of a host that accepts it. An address is tried once the
 * previous one has failed or been silent for 250 ms, and earlier attempts continue, so a silent
 * address does not use up the caller's timeout. Every method runs on {@code loop}.
 */
final class SocketConnector {
  private static final int CONNECT_TIMEOUT_MS = 2000;
  private static final int ATTEMPT_DELAY_MS = 250;

  private final NettyEventLoop loop;
  private final PeerKind peerKind;
  private final Consumer<Channel> onSuccess;
  private final Consumer<String> onFailure;
  private final Queue<InetSocketAddress> untriedAddresses = new ArrayDeque<>();
  private final List<Channel> connectingChannels = new ArrayList<>();
  private @Nullable Future<?> nextAttempt;
  private boolean isClosed;

  SocketConnector(
      NettyEventLoop loop,
      PeerKind peerKind,
      Consumer<Channel> onSuccess,
      Consumer<String> onFailure) {
    this.loop = loop;
    this.peerKind = peerKind;
    this.onSuccess = onSuccess;
    this.onFailure = onFailure;
  }

  void connectToAny(List<InetSocketAddress> addresses) {
    untriedAddresses.addAll(addresses);
    startNextAttempt();
  }

  /** Ends all attempts. Neither callback runs afterwards. */
  void close() {
    isClosed = true;
    List.copyOf(connectingChannels).forEach(Sockets::closeChannel);
  }

  private void startNextAttempt() {
    if (nextAttempt != null) {
      nextAttempt.cancel(false);
    }
    if (isClosed || untriedAddresses.isEmpty()) {
      return;
    }
    InetSocketAddress address = untriedAddresses.remove();
    if (!untriedAddresses.isEmpty()) {
      nextAttempt =
          loop.getIoLoop()
              .schedule(this::startNextAttempt, ATTEMPT_DELAY_MS, TimeUnit.MILLISECONDS);
    }
    Channel channel = Sockets.createChannel();
    Sockets.configureChannel(channel, peerKind);
    channel.config().setConnectTimeoutMillis(CONNECT_TIMEOUT_MS);
    connectingChannels.add(channel);
    loop.getIoLoop()
        .register(channel)
        .addListener(
            registration ->
                channel.connect(address).addListener(result -> finishAttempt(channel, result)));
  }

  private void finishAttempt(Channel channel, Future<?> result) {
    connectingChannels.remove(channel);
    if (isClosed) {
      Sockets.closeChannel(channel);
    } else if (result.isSuccess()) {
      close();
      onSuccess.accept(channel);
    } else {
      Sockets.closeChannel(channel);
      if (untriedAddresses.isEmpty() && connectingChannels.isEmpty()) {
        onFailure.accept(Sockets.describeFailure(result.cause()));
      } else {
        startNextAttempt();
      }
    }
  }
}
