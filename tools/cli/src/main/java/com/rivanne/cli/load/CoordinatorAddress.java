package com.rivanne.cli.load;

import com.rivanne.configuration.Address;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.security.CertificateFiles;
import com.rivanne.console.FatalErrors;
import com.rivanne.transport.netty.HostSettings;
import com.rivanne.transport.netty.NettyEventLoops;
import com.rivanne.transport.netty.NettyHost;
import com.rivanne.transport.netty.NodeCredential;
import com.rivanne.transport.netty.NodeResolver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * The port on which load processes join a run. To the transport it is a cluster of one node, and
 * both ends present the operator's certificate.
 */
record CoordinatorAddress(Address address, NodeCredential operator) implements NodeResolver {
  static final int NODE_ID = 0;

  static CoordinatorAddress parse(String text, ClusterDirectory directory) throws IOException {
    return new CoordinatorAddress(
        Address.parse(text),
        new CertificateFiles(directory).readCredential(NodeCredential.OPERATOR_NAME));
  }

  NettyHost openListener() throws IOException {
    return new NettyHost(
        new HostSettings(NODE_ID, 1, address.toBindAddress(), null, operator, this),
        FatalErrors::haltProcess);
  }

  NettyEventLoops openDialer() {
    return NettyEventLoops.createForOperator(operator, this, FatalErrors::haltProcess);
  }

  @Override
  public List<String> getNodeNames() {
    return List.of(NodeCredential.OPERATOR_NAME);
  }

  @Override
  public InetSocketAddress findAddress(int nodeId) {
    return address.toSocketAddress();
  }
}
