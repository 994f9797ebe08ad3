package com.rivanne.peerbenchmarks;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options that the client and the servers share. */
final class ClusterOptions {
  enum Library {
    AERON,
    JRAFT
  }

  @Option(names = "--library", description = "One of ${COMPLETION-CANDIDATES}.")
  Library library = Library.AERON;

  @Option(names = "--groups", description = "Raft groups, each with three replicas.")
  int groupCount = 1;

  @Option(
      names = "--aeron-idle-sleep",
      paramLabel = "MICROSECONDS",
      description = "How long a group's idle threads sleep. With 0, they yield.")
  int aeronIdleSleepUs;

  @Option(names = "--aeron-term-length", description = "Of the ingress and log channels.")
  String aeronTermLength = "4m";

  @Option(names = "--aeron-dedicated-driver", description = "Give each media driver 3 threads.")
  boolean aeronDedicatedDriver;

  @Option(names = "--evict-page-cache", description = "Drop written logs from the page cache.")
  boolean evictPageCache;

  Peer createPeer(Path directory, PortRange ports) {
    return switch (library) {
      case AERON -> new AeronPeer(this, directory, ports);
      case JRAFT -> new JraftPeer(groupCount, directory, ports);
    };
  }
}
