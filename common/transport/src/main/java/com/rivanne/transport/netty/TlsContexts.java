package com.rivanne.transport.netty;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.internal.tcnative.SSL;
import java.io.UncheckedIOException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLException;

/**
 * TLS 1.3 under the cluster's own certificate authority. Netty uses BoringSSL if netty-tcnative is
 * on the class path, and the JDK's implementation otherwise.
 */
public final class TlsContexts {
  private static final String PROTOCOL = "TLSv1.3";
  private static final long CLOSE_FLUSH_TIMEOUT_MS = 100;
  // Netty passes the key through a store in memory. PKCS12 would run PBKDF2 twice for that.
  static final String KEY_STORE_TYPE = "JKS";

  private TlsContexts() {}

  static SslContext createForClient(X509Certificate authority) {
    return buildContext(createDialerBuilder().trustManager(authority));
  }

  static SslContext createForNodeDialer(NodeCredential credential) {
    return buildContext(
        createDialerBuilder()
            .trustManager(new NodeTrustManager(credential.authority()))
            .keyManager(credential.privateKey(), credential.certificate()));
  }

  public static SslContext createForListener(NodeCredential credential, ClientAuth clientAuth) {
    return buildContext(
        SslContextBuilder.forServer(credential.privateKey(), credential.certificate())
            .trustManager(credential.authority())
            .clientAuth(clientAuth));
  }

  /** Creates the TLS handler of {@code channel}. {@link Handshake} enforces the timeout. */
  static SslHandler createHandler(SslContext context, Channel channel) {
    SslHandler handler = context.newHandler(channel.alloc());
    handler.setHandshakeTimeoutMillis(0);
    handler.setCloseNotifyFlushTimeoutMillis(CLOSE_FLUSH_TIMEOUT_MS);
    return handler;
  }

  /**
   * BoringSSL sends session tickets together with its first application data. MINA 2.1.4, which
   * QuickFIX/J 2.3.1 uses, stops decrypting after a ticket until more input arrives.
   */
  static void disableSessionTickets(SslHandler handler) {
    if (handler.engine() instanceof ReferenceCountedOpenSslEngine engine) {
      SSL.setOptions(engine.sslPointer(), SSL.SSL_OP_NO_TICKET);
    }
  }

  private static SslContextBuilder createDialerBuilder() {
    // The authority signs only this cluster's nodes, which are known by name and not by address.
    return SslContextBuilder.forClient().endpointIdentificationAlgorithm(null);
  }

  private static SslContext buildContext(SslContextBuilder builder) {
    // Compressing the one small certificate would take a sixth of a handshake's CPU time.
    builder.option(
        OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
        OpenSslCertificateCompressionConfig.newBuilder().build());
    if (!NativeAccess.IS_PERMITTED) {
      builder.sslProvider(SslProvider.JDK);
    }
    try {
      return builder.protocols(PROTOCOL).keyStoreType(KEY_STORE_TYPE).build();
    } catch (SSLException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
