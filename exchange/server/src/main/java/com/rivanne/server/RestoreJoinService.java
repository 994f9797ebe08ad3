package com.rivanne.server;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.ServiceId;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileResolver;
import com.rivanne.configuration.RestoreRecord;
import com.rivanne.console.InputException;
import com.rivanne.operator.OperatorSession;
import com.rivanne.storage.StorageException;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.Host;
import com.rivanne.transport.WorkerKind;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the machines of one restore a common restore ID, as {@link RestoreRecord} describes. The
 * response to a request is the restore ID, and an error message or an empty string.
 */
public final class RestoreJoinService {
  private static final Logger LOGGER = LoggerFactory.getLogger(RestoreJoinService.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private final ClusterDirectory directory;
  private final ClusterFileResolver resolver;
  private final NodeConfig coordinator;

  private record Response(long restoreId, String error) {
    static Response readFrom(ByteReader reader) {
      return new Response(reader.readLong(), reader.readString());
    }

    void writeTo(ByteWriter writer) {
      writer.writeLong(restoreId);
      writer.writeString(error);
    }
  }

  public RestoreJoinService(ClusterDirectory directory, ClusterFileResolver resolver) {
    this.directory = directory;
    this.resolver = resolver;
    coordinator = RestoreRecord.getCoordinator(resolver.getConfig());
  }

  /** Answers requests, and sends its own until this node's directory has joined. */
  void startService(Host host, NodeConfig node, OperatorSession session) {
    EventLoop loop = host.getEventLoops().getFirst();
    Executor worker = host.createWorker("restore-join", WorkerKind.FOREGROUND);
    host.listen(
        0,
        ServiceId.RESTORE_JOIN,
        _ ->
            new WorkerConnection(
                loop, worker, (request, response) -> answerRequest(request).writeTo(response)));
    if (!node.equals(coordinator) && RestoreRecord.isProvisional(resolver.getRestoreId())) {
      Thread.ofPlatform().daemon().name("restore-join").start(() -> joinRestore(session));
    }
  }

  /**
   * Joins once if the directory has no matching or ledger node that would do so. That admits no
   * node, so any node of the restore may answer. Blocks.
   */
  public void joinAsOperator(OperatorSession session) throws IOException {
    if (RestoreRecord.isProvisional(resolver.getRestoreId())
        && RestoreRecord.readFile(directory)
            .filter(record -> record.nodeNames().isEmpty())
            .isPresent()) {
      String error = requestAdmission(session);
      if (!error.isEmpty() && !joinThroughAnyNode(session)) {
        logError(error, "");
      }
      resolver.reloadIfEdited();
    }
  }

  private boolean joinThroughAnyNode(OperatorSession session) throws IOException {
    RestoreRecord record = RestoreRecord.readFile(directory).orElseThrow();
    List<CompletableFuture<Response>> responses =
        resolver.getConfig().nodes().stream()
            .map(node -> sendRequest(session, node, record))
            .map(response -> response.exceptionally(_ -> new Response(0, "no answer")))
            .toList();
    for (CompletableFuture<Response> response : responses) {
      if (response.join().error().isEmpty()) {
        storeRestoreId(record, response.join());
        return true;
      }
    }
    return false;
  }

  private void storeRestoreId(RestoreRecord record, Response response) throws IOException {
    try (var _ = directory.lockFiles()) {
      record.withRestoreId(response.restoreId()).writeFile(directory);
    }
  }

  private void logError(String error, String previousError) {
    if (!error.isEmpty() && !error.equals(previousError)) {
      LOGGER.warn("Cannot join the restore of {}: {}", coordinator.name(), error);
    }
  }

  private Response answerRequest(ByteReader request) {
    try (var _ = directory.lockFiles()) {
      long backupId = request.readLong();
      long directoryId = request.readLong();
      List<String> nodeNames =
          ListCodec.readList(request, reader -> ClusterDirectory.checkName(reader.readString()));
      RestoreRecord record = RestoreRecord.readFile(directory).orElse(null);
      if (record == null
          || RestoreRecord.isProvisional(record.restoreId())
          || (!nodeNames.isEmpty() && !record.members().containsKey(coordinator.name()))) {
        return new Response(0, "it was not restored; restore all machines from one backup");
      }
      if (record.backupId() != backupId) {
        return new Response(
            0, "it was restored from another backup; restore all machines from one backup");
      }
      if (!nodeNames.isEmpty()) {
        record.withMembers(nodeNames, directoryId).writeFile(directory);
      }
      return new Response(record.restoreId(), "");
    } catch (IOException | InputException | MalformedDataException | StorageException exception) {
      return new Response(0, String.valueOf(exception.getMessage()));
    }
  }

  private void joinRestore(OperatorSession session) {
    String loggedError = "";
    while (RestoreRecord.isProvisional(resolver.getRestoreId())) {
      String error = requestAdmission(session);
      logError(error, loggedError);
      loggedError = error;
      resolver.reloadIfEdited();
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  /** Returns an error message, or an empty string once the directory has joined. */
  private String requestAdmission(OperatorSession session) {
    try {
      RestoreRecord record =
          RestoreRecord.readFile(directory)
              .orElseThrow(() -> new IOException(directory.getRestoreFile() + " is missing"));
      if (!RestoreRecord.isProvisional(record.restoreId())) {
        return "";
      }
      Response response = sendRequest(session, coordinator, record).join();
      if (response.error().isEmpty()) {
        storeRestoreId(record, response);
      }
      return response.error();
    } catch (IOException | InputException | CompletionException | StorageException exception) {
      return String.valueOf(exception.getMessage());
    }
  }

  private static CompletableFuture<Response> sendRequest(
      OperatorSession session, NodeConfig node, RestoreRecord record) {
    return session.sendRequest(
        new Endpoint.Service(node.id(), 0, ServiceId.RESTORE_JOIN),
        request -> {
          request.writeLong(record.backupId());
          request.writeLong(-record.restoreId());
          ListCodec.writeList(
              request, record.nodeNames(), (name, writer) -> writer.writeString(name));
        },
        Response::readFrom,
        REQUEST_TIMEOUT);
  }
}
