/**
 * Writes snapshots, and downloads and installs those of peers.
 *
 * <h2>Repair</h2>
 *
 * <p>A read that the device fails ({@code EIO}) counts as corruption of that file. An unreadable
 * extent is overwritten whole, which lets the device remap its sectors, and is then read back. If
 * that read fails too, the node keeps running and {@code status} keeps saying that it is repairing:
 * replace the disk.
 *
 * <p>Every fetched extent is verified before it is stored. If it fails, its source is told to
 * repair itself and the next peer is asked. A file therefore survives as long as each extent is
 * intact on some replica, or a lagging replica's shorter copy covers the damage.
 *
 * <h2>Low disk space</h2>
 *
 * <p>Below a quarter of its reserve, a node looks every 10 s for snapshots that free space, as
 * after {@code day archive}, and downloads those. At any level, a download waits until it fits
 * beside the node's other downloads, which {@code status} reports.
 */
package com.rivanne.replication.snapshot;
