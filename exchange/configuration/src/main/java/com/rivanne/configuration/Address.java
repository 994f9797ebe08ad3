package com.rivanne.configuration;

import com.rivanne.console.InputException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A TCP address. {@code host} is a name, an IPv4 address or a bracketed IPv6 address. */
public record Address(String host, int port) {
  private static final Pattern SYNTAX =
      Pattern.compile("([\\w.-]+|\\[[\\p{XDigit}:.]+]):(\\d{1,5})");
  private static final int MAX_PORT = 65_535;

  public static Address parse(String text) {
    Matcher matcher = SYNTAX.matcher(text.strip());
    int port = matcher.matches() ? Integer.parseInt(matcher.group(2)) : 0;
    if (port < 1 || port > MAX_PORT) {
      throw new InputException("address '" + text + "' is not HOST:PORT with a port in 1..65535");
    }
    return new Address(matcher.group(1), port);
  }

  public InetSocketAddress toSocketAddress() {
    return InetSocketAddress.createUnresolved(host, port);
  }

  /** Returns what a listener binds: the first local address of {@code host}, if it has one. */
  public InetSocketAddress toBindAddress() {
    return InetSocketAddress.createUnresolved(
        findLocalAddress().map(InetAddress::getHostAddress).orElse(host), port);
  }

  /** Returns whether an address of {@code host} belongs to a network interface of this machine. */
  boolean isLocal() {
    return findLocalAddress().isPresent();
  }

  private Optional<InetAddress> findLocalAddress() {
    try {
      for (InetAddress address : InetAddress.getAllByName(host)) {
        if (address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null) {
          return Optional.of(address);
        }
      }
      return Optional.empty();
    } catch (IOException exception) {
      return Optional.empty();
    }
  }

  /** Returns whether {@code host} is an IP address, which every machine resolves alike. */
  boolean isLiteral() {
    return host.matches("\\d+(\\.\\d+){3}|\\[.*");
  }

  public boolean isLoopback() {
    return host.matches("localhost|127(\\.\\d+){3}|\\[::1]");
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
