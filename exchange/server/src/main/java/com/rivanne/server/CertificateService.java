package com.rivanne.server;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.ServiceId;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.console.InputException;
import com.rivanne.deployment.ClusterDirectory;
import com.rivanne.deployment.security.CertificateFiles;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.OperatorSession;
import com.rivanne.replicationapi.OperatorAccess;
import com.rivanne.storage.StorageException;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.WorkerKind;
import com.rivanne.transport.netty.NettyHost;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Installs renewed certificates on running nodes. A request carries one in DER, and its response is
 * an error message, which is empty on success.
 */
public final class CertificateService {
  private static final int VERSION = 1;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final NodeCertificate certificate;

  private CertificateService(NodeCertificate certificate) {
    this.certificate = certificate;
  }

  /** Serves {@link ServiceId#CERTIFICATE}, and also watches the node's certificate file. */
  public static void startListening(NettyHost host, ClusterDirectory directory, String nodeName) {
    var certificate = new NodeCertificate(new CertificateFiles(directory), nodeName, host);
    certificate.startWatchingFile();
    var service = new CertificateService(certificate);
    EventLoop loop = host.getEventLoops().getFirst();
    Executor worker = host.createWorker("certificate", WorkerKind.DEDICATED);
    host.listen(
        0,
        ServiceId.CERTIFICATE,
        _ -> {
          var handler = new WorkerConnection(loop, worker, service::handleRequest);
          return (connection, frame) -> {
            OperatorAccess.logAction(connection, "renew_certificate", "");
            handler.onFrame(connection, frame);
          };
        });
  }

  /** Sends {@code node} its certificate. A failure is an {@link OperatorException}. */
  public static CompletableFuture<?> sendCertificate(
      OperatorSession session, NodeConfig node, byte[] certificate) {
    return session
        .sendRequest(
            new Endpoint.Service(node.id(), 0, ServiceId.CERTIFICATE),
            request -> {
              request.writeByte(VERSION);
              request.writeByteArray(certificate);
            },
            ByteReader::readString,
            TIMEOUT)
        .thenAccept(
            error -> {
              if (!error.isEmpty()) {
                throw new OperatorException(node.name() + ": " + error);
              }
            });
  }

  private void handleRequest(ByteReader request, ByteWriter response) {
    try {
      FormatVersions.checkVersion(request, VERSION, "certificate protocol");
      certificate.installCertificate(request.readByteArray());
      response.writeString("");
    } catch (IOException | InputException | MalformedDataException | StorageException exception) {
      response.writeString(String.valueOf(exception.getMessage()));
    }
  }
}
