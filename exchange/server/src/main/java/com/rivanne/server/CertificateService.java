package com.rivanne.server;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.ServiceId;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.security.CertificateFiles;
import com.rivanne.console.InputException;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.OperatorSession;
import com.rivanne.replicationapi.OperatorAccess;
import com.rivanne.storage.StorageException;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.WorkerKind;
import com.rivanne.transport.netty.NettyHost;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.cert.CertificateEncodingException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Installs renewed certificates on running nodes. A request carries one in DER, and its response is
 * an error message, which is empty on success, and then the node's current certificate. An empty
 * certificate in the request installs nothing.
 */
public final class CertificateService {
  private static final int VERSION = 1;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final NettyHost host;
  private final NodeCertificate certificate;

  private CertificateService(NettyHost host, NodeCertificate certificate) {
    this.host = host;
    this.certificate = certificate;
  }

  /** Serves {@link ServiceId#CERTIFICATE}, and also watches the node's certificate file. */
  public static void startListening(NettyHost host, ClusterDirectory directory, String nodeName) {
    var certificate = new NodeCertificate(new CertificateFiles(directory), nodeName, host);
    certificate.startWatchingFile();
    var service = new CertificateService(host, certificate);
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

  /** Returns the certificate that {@code node} uses. A failure is an {@link OperatorException}. */
  public static CompletableFuture<X509Certificate> fetchCertificate(
      OperatorSession session, NodeConfig node) {
    return sendCertificate(session, node, new byte[0]);
  }

  /** Sends {@code node} its certificate. A failure is an {@link OperatorException}. */
  public static CompletableFuture<X509Certificate> sendCertificate(
      OperatorSession session, NodeConfig node, byte[] certificate) {
    return session
        .sendRequest(
            new Endpoint.Service(node.id(), 0, ServiceId.CERTIFICATE),
            request -> {
              request.writeByte(VERSION);
              request.writeByteArray(certificate);
            },
            Response::readFrom,
            TIMEOUT)
        .thenApply(
            response -> {
              if (!response.error().isEmpty()) {
                throw new OperatorException(node.name() + ": " + response.error());
              }
              return CertificateFiles.parseCertificate(
                  response.certificate().array(), "the response of " + node.name());
            });
  }

  private record Response(String error, ByteBuffer certificate) {
    static Response readFrom(ByteReader reader) {
      String error = reader.readString();
      return new Response(
          error, ByteBuffer.wrap(error.isEmpty() ? reader.readByteArray() : new byte[0]));
    }
  }

  private void handleRequest(ByteReader request, ByteWriter response) {
    try {
      FormatVersions.checkVersion(request, VERSION, "certificate protocol");
      byte[] encoding = request.readByteArray();
      if (encoding.length > 0) {
        certificate.installCertificate(encoding);
      }
      byte[] currentEncoding = host.getCredential().certificate().getEncoded();
      response.writeString("");
      response.writeByteArray(currentEncoding);
    } catch (CertificateEncodingException
        | IOException
        | InputException
        | MalformedDataException
        | StorageException exception) {
      response.writeString(String.valueOf(exception.getMessage()));
    }
  }
}
