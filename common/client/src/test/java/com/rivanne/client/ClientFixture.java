package com.rivanne.client;

import com.rivanne.protocol.Side;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.testkit.Simulator;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** A simulated client host and a {@link FakeVenue}. */
final class ClientFixture {
  static final ClientOptions RETRYING = ClientOptions.DEFAULT.withRetryRefusals(true);

  final Simulator simulator;
  final RandomGenerator random;
  final FakeVenue venue;
  final SimulatedHost clientHost;

  ClientFixture(long seed) {
    simulator = new Simulator(seed);
    random = simulator.createRandom();
    venue = new FakeVenue(simulator);
    clientHost = simulator.startClient(1);
  }

  static Request createOrder(String clientOrderId, String instrument) {
    return Request.createLimitOrder(1, clientOrderId, instrument, Side.BUY, BigDecimal.TEN, 100);
  }

  RivanneClient connectClient(ClientOptions options) {
    return connectClient(FakeVenue.TOKEN, options);
  }

  RivanneClient connectClient(String token, ClientOptions options) {
    return awaitValue(
        RivanneClient.connect(clientHost.getEventLoop(0), venue.getGateways(), token, options));
  }

  <T> T awaitValue(CompletableFuture<T> future) {
    runUntil(future::isDone);
    return future.join();
  }

  void runUntil(BooleanSupplier condition) {
    simulator.runUntil(condition, Duration.ofMinutes(2));
  }

  void runForMs(long durationMs) {
    simulator.runFor(Duration.ofMillis(durationMs));
  }

  /** Kills, pauses or cuts the power of the gateway in use, or repairs both gateways. */
  void injectRandomFault() {
    SimulatedHost gateway = venue.getCurrentGateway();
    switch (gateway.isAlive() ? random.nextInt(6) : -1) {
      case 0 -> gateway.killProcess();
      case 1 -> gateway.pauseProcess();
      case 2 -> gateway.cutPower();
      default -> venue.startGateways();
    }
  }
}
