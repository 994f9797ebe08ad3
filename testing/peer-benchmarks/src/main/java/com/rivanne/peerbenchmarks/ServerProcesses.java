package com.rivanne.peerbenchmarks;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.IoUtil;

/** The server processes and their files. Closing, or the JVM's exit, removes both. */
final class ServerProcesses implements AutoCloseable {
  private final List<Process> processes = new ArrayList<>();
  private final Path directory;

  ServerProcesses(Path parentDirectory) throws IOException {
    directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), "peer-");
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  Path getDirectory() {
    return directory;
  }

  /** Starts each server with this JVM's options and the benchmark's {@code arguments}. */
  synchronized void startServers(PortRange ports, List<String> arguments) throws IOException {
    for (int serverIndex = 0; serverIndex < Peer.SERVER_COUNT; serverIndex++) {
      List<String> command = new ArrayList<>();
      command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
      command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
      command.addAll(
          List.of(
              "-cp",
              System.getProperty("java.class.path"),
              PeerServer.class.getName(),
              Integer.toString(serverIndex),
              directory.toString(),
              Integer.toString(ports.firstPort())));
      command.addAll(arguments);
      processes.add(
          new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start());
    }
  }

  void waitUntilStarted() throws IOException {
    for (Process process : processes) {
      if (process.inputReader().lines().noneMatch(PeerServer.STARTED_LINE::equals)) {
        throw new IOException("server process " + process.pid() + " exited during its start");
      }
    }
  }

  /** Returns the CPU time of the servers and this process together. */
  Duration readCpuTime() {
    return Stream.concat(
            processes.stream().map(Process::info), Stream.of(ProcessHandle.current().info()))
        .flatMap(info -> info.totalCpuDuration().stream())
        .reduce(Duration.ZERO, Duration::plus);
  }

  @Override
  public synchronized void close() {
    processes.forEach(Process::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
    IoUtil.delete(directory.toFile(), true);
    IoUtil.delete(AeronPeer.getSharedMemoryDirectory(directory).toFile(), true);
  }
}
