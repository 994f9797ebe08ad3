package com.rivanne.cli.verification;

import com.rivanne.console.InputException;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Option;

/** The options that {@code record} and {@code fault-test} share. */
final class RecordingOptions {
  // One thread sends, receives and compresses about 25 events for each request.
  private static final int MAX_RATE = 5000;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "Seed of all random choices (default: a new one).")
  long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Recorded requests per second (default: ${DEFAULT-VALUE}).")
  int rate = 500;

  void checkValues() {
    InputException.checkRange("--rate", rate, 1, MAX_RATE);
  }
}
