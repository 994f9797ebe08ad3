package com.rivanne.load;

import com.rivanne.transport.EventLoop;
import com.rivanne.transport.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The other processes of a run, each of which is a {@link RunMember}. Immutable. */
public final class JoinedProcesses {
  /** Makes a run use only its own process. */
  public static final JoinedProcesses NONE = new JoinedProcesses(List.of());

  static final int SERVICE_ID = 0;

  private final List<RemoteWorkers> processes;

  private JoinedProcesses(List<RemoteWorkers> processes) {
    this.processes = List.copyOf(processes);
  }

  /**
   * Accepts the first {@code count} processes that join on the node port of {@code host}.
   *
   * @param timeout limits this wait, which then fails with a {@link LoadException}, and each later
   *     wait for a reply
   */
  public static CompletableFuture<JoinedProcesses> acceptProcesses(
      Host host, int count, Duration timeout) {
    EventLoop loop = host.getEventLoops().getFirst();
    CompletableFuture<JoinedProcesses> result = new CompletableFuture<>();
    List<RemoteWorkers> joined = new ArrayList<>();
    host.listen(
        0,
        SERVICE_ID,
        connection ->
            new RemoteWorkers(
                loop,
                connection,
                timeout,
                process -> {
                  joined.add(process);
                  if (result.isDone()) {
                    process.closeConnection("the run needs no more processes");
                  } else if (joined.size() == count) {
                    result.complete(new JoinedProcesses(joined));
                  }
                }));
    Runnable onTimeout =
        () ->
            result.completeExceptionally(
                new LoadException(
                    "only %d of %d other processes joined within %d s"
                        .formatted(joined.size(), count, timeout.toSeconds())));
    loop.execute(() -> loop.schedule(timeout.toNanos(), onTimeout));
    return result;
  }

  List<RemoteWorkers> getProcesses() {
    return processes;
  }
}
