package com.rivanne.transport.netty;

import io.netty.util.Version;

/**
 * Tells whether this JVM lets Netty load its libraries for epoll and TLS without a warning. From
 * Java 24 on, that takes {@code --enable-native-access}. An application that embeds the client and
 * lacks the option gets the JDK's sockets and TLS instead.
 */
final class NativeAccess {
  private static final int FIRST_RESTRICTING_VERSION = 24;

  static final boolean IS_PERMITTED =
      Runtime.version().feature() < FIRST_RESTRICTING_VERSION || isEnabledForNetty();

  private NativeAccess() {}

  /** Uses reflection, because this module is compiled for Java 17. */
  private static boolean isEnabledForNetty() {
    try {
      Module module = Version.class.getModule();
      return (boolean) Module.class.getMethod("isNativeAccessEnabled").invoke(module);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("Module.isNativeAccessEnabled is missing", exception);
    }
  }
}
