# Decisions: topology, credentials, versions and node processes

- [Cluster versions and state digests](cluster-versions.md)
- [Changing credentials and certificates without a restart](credential-distribution.md)
- [Creating and starting a cluster](local-cluster.md)
- [Deployment, shared load runs and 192 local nodes](many-processes.md)
- [The zone rule, and gateways that join and leave](zones-and-gateways.md)
