package com.rivanne.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PreambleTest {
  /** As in a resumed session, the handshake does not verify the certificate. */
  @ParameterizedTest
  @CsvSource({"1, true", "-1, false"})
  void shouldCertifyPeerOnlyUntilExpiry(int remainingDays, boolean expected) throws Exception {
    X509Bundle bundle =
        new CertificateBuilder()
            .subject("CN=peer")
            .notBefore(Instant.now().minus(Duration.ofDays(2)))
            .notAfter(Instant.now().plus(Duration.ofDays(remainingDays)))
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    EmbeddedChannel peer = createChannel(SslContextBuilder.forServer(bundle.toKeyManagerFactory()));
    EmbeddedChannel own =
        createChannel(
            SslContextBuilder.forClient().trustManager(InsecureTrustManagerFactory.INSTANCE));
    while (!own.outboundMessages().isEmpty()) {
      transferRecords(own, peer);
      transferRecords(peer, own);
    }

    assertThat(Preamble.isCertifiedAs(own, 0, List.of("peer"))).isEqualTo(expected);
    own.finishAndReleaseAll();
    peer.finishAndReleaseAll();
  }

  private static EmbeddedChannel createChannel(SslContextBuilder builder) throws Exception {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.pipeline().addLast(TlsContexts.createHandler(builder.build(), channel));
    return channel;
  }

  private static void transferRecords(EmbeddedChannel source, EmbeddedChannel target) {
    while (!source.outboundMessages().isEmpty()) {
      target.writeInbound(source.outboundMessages().remove());
    }
  }
}
