package com.rivanne.peerbenchmarks;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** One server process, started by {@link ServerProcesses}. It exits when its parent does. */
public final class PeerServer implements Callable<Integer> {
  static final String STARTED_LINE = "started";

  @Parameters(index = "0")
  int serverIndex;

  @Parameters(index = "1")
  Path directory = Path.of("");

  @Parameters(index = "2")
  int firstPort;

  @Mixin ClusterOptions options = new ClusterOptions();

  public static void main(String[] arguments) {
    CommandLine commandLine =
        new CommandLine(new PeerServer())
            .setUnmatchedArgumentsAllowed(true)
            .setOverwrittenOptionsAllowed(true);
    Runtime.getRuntime().halt(commandLine.execute(arguments));
  }

  static Path getDataDirectory(Path directory, int serverIndex) {
    return directory.resolve("server-" + serverIndex);
  }

  @Override
  public Integer call() throws IOException {
    options.createPeer(directory, new PortRange(firstPort)).startServer(serverIndex);
    if (options.evictPageCache) {
      Thread.ofPlatform().start(new PageCacheEvictor(getDataDirectory(directory, serverIndex)));
    }
    System.out.println(STARTED_LINE);
    // The parent never writes to this pipe, so the read returns when the parent ends.
    System.in.readAllBytes();
    return 0;
  }
}
