package com.rivanne.transport.netty;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;

/** The certificate authority of one test cluster. */
final class TestCertificates {
  private final X509Bundle authority;

  TestCertificates() throws Exception {
    authority =
        new CertificateBuilder()
            .subject("CN=authority")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
  }

  NodeCredential issueCredential(String name) throws Exception {
    X509Bundle leaf = new CertificateBuilder().subject("CN=" + name).buildIssuedBy(authority);
    return new NodeCredential(
        authority.getCertificate(), leaf.getCertificate(), leaf.getKeyPair().getPrivate());
  }
}
