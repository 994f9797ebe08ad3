package com.rivanne.transport.netty;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.transport.Connection;
import com.rivanne.transport.Endpoint;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.security.auth.x500.X500Principal;

/**
 * The dialer's first message on the node port, inside TLS: five 32-bit and three 64-bit
 * little-endian integers. The listener answers with one {@link Reply} byte, and frames follow if it
 * accepted.
 *
 * <p>The 32-bit integers are the version, the dialer's node ID (-1 for the operator), and the
 * target's node ID, loop index and service ID. The 64-bit ones are, for each of the two nodes, its
 * incarnation (high half) and replacement ID, and then the restore ID. The replies are 0 accepted,
 * 1 unsupported version, 2 wrong identity, 3 service not listening, 4 wrong incarnation and 5 wrong
 * restore ID.
 */
record Preamble(
    int version,
    int sourceNodeId,
    Endpoint.Service target,
    long sourceIncarnation,
    long targetIncarnation,
    long restoreId) {
  // Release 0.1.0 has 2, 0.2.0 has 4, 0.3.0 has 8, and 0.4.0 has 9. Raise it only for a release
  // that
  // cannot run beside its predecessor.
  static final int VERSION = 10;
  static final int BYTES = 5 * Integer.BYTES + 3 * Long.BYTES;

  /** The loop index in {@code target} that asks for a {@link SharedLink}. */
  static final int ALL_LOOPS = -1;

  /**
   * Returns the length that the version in {@code bytes} implies, so that a shorter preamble of
   * another release is answered too.
   */
  static int getLength(byte[] bytes) {
    return new ByteReader(bytes).readInt() == VERSION ? BYTES : 7 * Integer.BYTES;
  }

  static Preamble fromBytes(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    return new Preamble(
        reader.readInt(),
        reader.readInt(),
        new Endpoint.Service(reader.readInt(), reader.readInt(), reader.readInt()),
        reader.readLong(),
        reader.readLong(),
        reader.readLong());
  }

  byte[] toBytes() {
    ByteWriter writer = new ByteWriter(BYTES);
    writer.writeInt(version);
    writer.writeInt(sourceNodeId);
    writer.writeInt(target.nodeId());
    writer.writeInt(target.loopIndex());
    writer.writeInt(target.serviceId());
    writer.writeLong(sourceIncarnation);
    writer.writeLong(targetIncarnation);
    writer.writeLong(restoreId);
    return writer.toByteArray();
  }

  /** Returns whether the peer of {@code channel}presented a valid certificate of {@code nodeId}. */
  static boolean isCertifiedAs(Channel channel, int nodeId, List<String> nodeNames) {
    if (nodeId < Connection.NO_NODE || nodeId >= nodeNames.size()) {
      return false;
    }
    String name =
        nodeId == Connection.NO_NODE ? NodeCredential.OPERATOR_NAME : nodeNames.get(nodeId);
    try {
      SSLSession session = channel.pipeline().get(SslHandler.class).engine().getSession();
      var certificate = (X509Certificate) session.getPeerCertificates()[0];
      // A resumed TLS session skips the trust manager.
      certificate.checkValidity();
      return new X500Principal("CN=" + name).equals(certificate.getSubjectX500Principal());
    } catch (SSLPeerUnverifiedException | CertificateException exception) {
      return false;
    }
  }

  /** The listener's answer. The ordinal is the code on the wire. */
  enum Reply {
    ACCEPTED("accepted"),
    UNSUPPORTED_VERSION(Connection.INCOMPATIBLE_RELEASE),
    WRONG_IDENTITY("the node IDs do not match the certificates; the node lists may differ"),
    NO_SERVICE("the service is not listening"),
    WRONG_INCARNATION("one of the nodes was replaced, and their copies of cluster.toml differ"),
    WRONG_RESTORE("their cluster directories come from different restores or backups");

    private final String description;

    Reply(String description) {
      this.description = description;
    }

    static String describeCode(int code) {
      return code >= 0 && code < values().length ? values()[code].description : "code " + code;
    }
  }
}
