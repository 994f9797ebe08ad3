/** Writes snapshots, and downloads and installs those of peers. */
package com.rivanne.replication.snapshot;
