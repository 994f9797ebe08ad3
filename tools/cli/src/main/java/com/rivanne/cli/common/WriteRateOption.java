package com.rivanne.cli.common;

import com.rivanne.console.InputException;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The mixin that limits a process's socket writes. Where the network drops packets above some rate,
 * it replaces retransmission timeouts by larger writes, and multiplies throughput. It is off by
 * default, because elsewhere it only adds latency. Turn it on if hosts retransmit under load; see
 * journal/packet-limits.md.
 */
public final class WriteRateOption {
  private static final int MIN_WRITE_RATE = 1000;

  @Option(
      names = "--max-write-rate",
      paramLabel = "N",
      defaultValue = "${env:RIVANNE_MAX_WRITE_RATE}",
      description =
          "Socket writes per second, for a network that limits a host's packets"
              + " (default: $RIVANNE_MAX_WRITE_RATE, else no limit).")
  @Nullable Integer maxWriteRate;

  public OptionalInt getMaxWriteRate() {
    if (maxWriteRate != null) {
      InputException.checkMinimum("--max-write-rate", maxWriteRate, MIN_WRITE_RATE);
    }
    return maxWriteRate == null ? OptionalInt.empty() : OptionalInt.of(maxWriteRate);
  }
}
