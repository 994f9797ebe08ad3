package com.rivanne.cli.verification;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.ReadTimeoutOption;
import com.rivanne.cli.common.SecondsConverter;
import com.rivanne.client.ClientCredential;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.console.ExitCode;
import com.rivanne.orchestration.OperatorConnection;
import com.rivanne.verification.recorder.Recorder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rivanne record}. */
@Command(
    name = "record",
    description = {
      "Trade and bust on a test cluster, and record all that clients send and receive.",
      "No other client may use the last " + Recorder.RESERVED_COUNT + " firms and instruments."
    })
public final class RecordCommand extends ClusterCommand {
  @Parameters(paramLabel = "FILE", description = "The record to create, such as run.jsonl.gz.")
  Path file = Path.of("");

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      converter = SecondsConverter.class,
      description = "How long to trade (default: 60).")
  Duration duration = Duration.ofMinutes(1);

  @Mixin RecordingOptions options = new RecordingOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    options.checkValues();
    ClusterDirectory directory = getClusterDirectory().requireCluster();
    ClientCredential credential = ClientCredential.load(directory.getOperatorCredentialFile());
    try (var connection = OperatorConnection.openWithListing(directory, ReadTimeoutOption.DEFAULT);
        var _ = new Recording(file, credential, connection.getSession(), options)) {
      getErr().println("Recording to " + file + " with --seed " + options.seed);
      Thread.sleep(duration);
      getErr().println("Resolving unknown results and reading all streams to their end");
    }
    return ExitCode.SUCCESS;
  }
}
