package com.rivanne.cli.common;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The {@code --timeout} mixin of commands that read from shards or the ledger. */
public final class ReadTimeoutOption {
  public static final Duration DEFAULT = Duration.ofSeconds(15);

  public @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      converter = SecondsConverter.class,
      description = "How long to retry a shard or the ledger that does not answer (default: 15).")
  Duration timeout = DEFAULT;

  public Duration getTimeout() {
    return timeout;
  }
}
