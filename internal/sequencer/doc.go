// Package sequencer orders commits: it joins the ledger, which decides, to the replicated log.
//
// Core is the logic, with no goroutine, clock or socket of its own. Serve runs one as a process.
//
// # Replies
//
// The leader decides calls in memory, and logs the verdicts in batches. It holds each reply until a majority has its
// batch, or has confirmed that it still leads. The exception is a running attempt's check that finds nothing changed,
// which is answered at once. No reply rests on a clock.
//
// One thread makes every verdict, and others do the rest (journal/leader-pipeline.md). Tenants are served by weight,
// after heartbeats and kills. A tenant's live runs go before its new ones, so a full leader accepts only as many runs
// as it can finish.
//
// The heap grows to three times what is live, unless GOGC is set. A large and busy one grows by what 11 s allocate, up
// to a quarter of the memory.
//
// # Trimming the log
//
// The folder log/ holds the entries and a snapshot of the ledger (package wal). A snapshot is taken after 128 MiB of
// log, or four times the snapshot's size if that is more. It replaces the log before it only once a majority of every
// shard's replicas has made that log durable, so while a shard has no majority the log grows.
//
// Another 512 MiB is kept for nodes that are a little behind, unless the disk is low. The log is also kept for 15
// minutes for a replica that is behind, and for as long as a copy of a shard advances. That falls to one minute if the
// replica is lost or the disk is nearly full.
package sequencer
