package com.rivanne.cli.order;

import com.rivanne.cli.common.SecondsConverter;
import com.rivanne.client.ClientCredential;
import com.rivanne.client.ClientException;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.RivanneClient;
import com.rivanne.configuration.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that talks to a gateway. */
final class ConnectionOptions {

  @Option(
      names = "--credential",
      paramLabel = "FILE",
      description = "Client credential (default: the cluster's operator credential).")
  @Nullable Path credentialFile;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      converter = SecondsConverter.class,
      description = "How long after its first send a request is retried (default: 5; replay: 30).")
  Duration timeout;

  ConnectionOptions(int defaultTimeoutSeconds) {
    timeout = Duration.ofSeconds(defaultTimeoutSeconds);
  }

  /** Connects with {@code options} and the chosen timeout, or throws {@link ClientException}. */
  RivanneClient connectClient(ClusterDirectory directory, ClientOptions options)
      throws IOException {
    Path file =
        credentialFile != null
            ? credentialFile
            : directory.requireCluster().getOperatorCredentialFile();
    try {
      RivanneClient client =
          RivanneClient.connect(ClientCredential.load(file), options.withRequestTimeout(timeout))
              .join();
      // The client's thread resolves a symbol that is added while its request waits.
      client.setSymbolResolver(new CachingSymbolResolver()::resolveSymbol);
      return client;
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof ClientException cause ? cause : exception;
    }
  }
}
