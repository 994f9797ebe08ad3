package com.rivanne.transport.netty;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Switches for comparing link designs and write rates. See journal/shared-links.md. */
final class LinkTrial {
  /** One of direct, thread, loop, dialer-thread and dialer-loop. */
  static final String MODE = System.getProperty("rivanne.links", "thread");

  /** The IDs of services that share links on loopback too. */
  static final List<String> FORCED = List.of(System.getProperty("rivanne.forced", "").split(","));

  /** Link writes and client writes in a round trip, the largest backoff, and a fixed round trip. */
  static volatile long[] values = {32, 32, 16, 0};

  static {
    String file = System.getProperty("rivanne.rates");
    if (file != null) {
      Thread thread = new Thread(() -> pollFile(Path.of(file)));
      thread.setDaemon(true);
      thread.start();
    }
  }

  private LinkTrial() {}

  private static void pollFile(Path file) {
    try {
      while (true) {
        // The lines take turns, for 5 s of wall time each.
        List<String> lines = Files.readAllLines(file);
        String line = lines.get((int) (System.currentTimeMillis() / 5000 % lines.size()));
        values = java.util.Arrays.stream(line.split(" ")).mapToLong(Long::parseLong).toArray();
        Thread.sleep(100);
      }
    } catch (java.io.IOException | InterruptedException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
