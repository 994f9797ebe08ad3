package com.rivanne.cli.verification;

import com.rivanne.client.ClientCredential;
import com.rivanne.cluster.ledger.SettledEpochResponse;
import com.rivanne.console.CommandException;
import com.rivanne.console.FatalErrors;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.read.LedgerClient;
import com.rivanne.transport.netty.NettyEventLoops;
import com.rivanne.verification.event.RecordFile;
import com.rivanne.verification.recorder.BookNotEmptyException;
import com.rivanne.verification.recorder.Recorder;
import com.rivanne.verification.recorder.RecorderOptions;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** A {@link Recorder} that runs over real connections and writes to a new file. */
final class Recording implements Closeable {
  private static final Duration LEDGER_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration START_TIMEOUT = Duration.ofSeconds(30);
  // The final reader scans the history of all traffic since the start, recorded or not.
  private static final Duration FINISH_TIMEOUT = Duration.ofMinutes(3);

  private final RecordFile file;
  private final NettyEventLoops loops;
  private final Recorder recorder;

  Recording(
      Path path, ClientCredential credential, OperatorSession session, RecordingOptions options)
      throws IOException {
    LedgerClient ledger = new LedgerClient(session, LEDGER_TIMEOUT);
    var recorderOptions =
        new RecorderOptions(
            credential,
            () -> ledger.readSettledEpoch().thenApply(SettledEpochResponse::settledEpoch),
            new ClusterOperator(session),
            options.seed,
            options.rate);
    file = new RecordFile(path);
    loops =
        NettyEventLoops.createForClient(
            "recorder", 1, credential.authority(), FatalErrors::haltProcess);
    try {
      recorder =
          Recorder.startRecording(
                  loops.getEventLoops().getFirst(), recorderOptions, file::appendEvent)
              .orTimeout(START_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
              .join();
    } catch (CompletionException exception) {
      releaseResources();
      Files.delete(path);
      if (exception.getCause() instanceof BookNotEmptyException cause) {
        throw new CommandException(
            cause.getMessage() + "; 'rivanne day close' expires all orders", cause);
      }
      throw new CommandException(
          "cannot subscribe to every shard and the ledger: " + exception.getCause(), exception);
    }
  }

  Recorder getRecorder() {
    return recorder;
  }

  /**
   * Blocks until the record is complete, or until the cluster has failed to complete it in time.
   */
  @Override
  public void close() throws IOException {
    recorder.finishRecording(FINISH_TIMEOUT).join();
    releaseResources();
  }

  private void releaseResources() throws IOException {
    loops.close();
    file.close();
  }
}
