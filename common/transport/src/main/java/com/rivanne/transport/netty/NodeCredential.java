package com.rivanne.transport.netty;

import java.security.PrivateKey;
import java.security.cert.X509Certificate;

/**
 * What a node or an operator presents on the node port.
 *
 * @param certificate its subject is {@code CN=} and the node's name or {@link #OPERATOR_NAME}
 */
public record NodeCredential(
    X509Certificate authority, X509Certificate certificate, PrivateKey privateKey) {
  public static final String OPERATOR_NAME = "operator";

  @Override
  public String toString() {
    return certificate.getSubjectX500Principal().getName();
  }
}
