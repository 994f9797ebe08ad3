package com.rivanne.simulation;

import com.rivanne.simulation.history.History;
import com.rivanne.testkit.Simulator;
import java.time.Duration;
import java.util.function.Consumer;

/** What the parts of one run share. A run is confined to one thread. */
record RunContext(Simulator simulator, History history, Coverage coverage, Consumer<String> trace) {
  long getTimeNs() {
    return simulator.getTimeNs();
  }

  Choices createChoices() {
    return new Choices(simulator.createRandom());
  }

  void schedule(Duration delay, Runnable action) {
    simulator.schedule(delay, action);
  }

  void traceEvent(String description) {
    trace.accept("%10.6f s  %s".formatted(getTimeNs() / 1e9, description));
  }
}
