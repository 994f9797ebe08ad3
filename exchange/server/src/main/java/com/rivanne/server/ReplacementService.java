package com.rivanne.server;

import com.rivanne.cluster.ServiceId;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.Replacement;
import com.rivanne.console.InputException;
import com.rivanne.replicationapi.OperatorAccess;
import com.rivanne.storage.StorageException;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.Host;
import com.rivanne.transport.WorkerKind;
import java.io.IOException;
import java.util.concurrent.Executor;

/**
 * Records the operator's {@link Replacement}s in this machine's {@code cluster.toml}. The response
 * is whether the file has a conflicting replacement, and then an error message, or an empty string
 * once the edit is durable.
 *
 * <p>Two processes connect only if they agree on both incarnations and replacement IDs, and a peer
 * closes its connections to the old process before it admits the new one. The new process takes
 * part only once a majority of its peers has admitted it, so an old process that returns can
 * complete no quorum. Nor does it restart as its successor: {@code nodes/NAME/incarnation} ties a
 * machine to the incarnation that it ran, unless it has the new {@code address}.
 */
public final class ReplacementService {

  private ReplacementService() {}

  public static void startListening(Host host, ClusterDirectory directory) {
    EventLoop loop = host.getEventLoops().getFirst();
    Executor worker = host.createWorker("replacements", WorkerKind.FOREGROUND);
    host.listen(
        0,
        ServiceId.REPLACEMENT,
        _ -> {
          var handler =
              new WorkerConnection(
                  loop, worker, (request, response) -> applyRequest(request, response, directory));
          return (connection, frame) -> {
            OperatorAccess.requireOperator(connection, "a replacement");
            OperatorAccess.logAction(connection, "replace_node", "");
            handler.onFrame(connection, frame);
          };
        });
  }

  private static void applyRequest(
      ByteReader request, ByteWriter response, ClusterDirectory directory) {
    boolean hasConflict = false;
    String error = "";
    try {
      Replacement replacement = Replacement.readFrom(request);
      hasConflict = replacement.conflictsWith(ClusterFileReader.readDeployment(directory));
      replacement.applyTo(directory);
    } catch (IOException | InputException | MalformedDataException | StorageException exception) {
      error = String.valueOf(exception.getMessage());
    }
    response.writeBoolean(hasConflict);
    response.writeString(error);
  }
}
