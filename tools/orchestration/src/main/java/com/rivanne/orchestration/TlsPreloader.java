package com.rivanne.orchestration;

import io.netty.handler.ssl.OpenSsl;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/** Initializes the slow parts of TLS while a command parses its arguments and configuration. */
public final class TlsPreloader {
  private TlsPreloader() {}

  /** Starts to compute the tables that the JDK needs for its first signature check. */
  public static void preloadCurve() {
    Thread.ofPlatform().daemon().name("preload-curve").start(TlsPreloader::generateUnusedKey);
  }

  /**
   * Starts to load the native library. Await the result before any use of Netty, whose cyclic class
   * initializers can deadlock on two threads.
   */
  static CompletableFuture<Void> preloadLibrary() {
    // SLF4J prints a warning if another thread logs during its initialization.
    LoggerFactory.getILoggerFactory();
    return CompletableFuture.runAsync(OpenSsl::isAvailable);
  }

  private static void generateUnusedKey() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      generator.generateKeyPair();
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("the Java platform must provide secp256r1", exception);
    }
  }
}
