package com.rivanne.transport.netty;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The TLS context of a port for clients, which follows the node's certificate. Thread-safe. */
public final class ListenerTls {
  private final Supplier<NodeCredential> credentialSource;
  private @Nullable NodeCredential credential;
  private @Nullable SslContext context;

  public ListenerTls(Supplier<NodeCredential> credentialSource) {
    this.credentialSource = credentialSource;
  }

  public synchronized SslContext getContext() {
    NodeCredential current = credentialSource.get();
    if (context == null || !current.equals(credential)) {
      context = TlsContexts.createForListener(current, ClientAuth.NONE);
      credential = current;
    }
    return context;
  }
}
