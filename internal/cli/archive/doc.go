// Package archive keeps copying a cluster to a bucket, and makes a new cluster's data from that copy.
//
// # Invariants
//
//  1. Every object is a fact about one history, and its name says all that it covers. So two archivers need no lock:
//     whichever writes a name, and whichever objects a restore picks, the result is the same.
//  2. An object is written after the parts that it names. A version is confirmed only once a whole base, and segments with
//     no gap from there to that version, are durable.
//     An auditor keeps looking for them. If one is lost, the confirmation is withdrawn until there is a new base.
//  3. A restore gives exactly a prefix of the commits, which never ends inside a batch, or it fails.
//
// # Layout
//
// A mark is VERSION.INDEX. It covers the commits up to the version, and the runs that had ended otherwise at it or before,
// as of that index of the log. All names are under the history's id:
//
//	base/AT-THROUGH        every shard's rows and bodies at the mark AT, and so all the history that was retained then
//	log/MILLIONS/FROM-TO   a segment: at least all that TO covers and FROM does not, with its bodies
//	confirmed/MARK         how far a restore must get. It holds the name of a base
//	id/ID              what tells this archive from others with its URL
//	base/AT/PART, log/MILLIONS/FROM.PART   the records that did not fit in one object
//	base/AT/shard-N        how far the copy of a shard has come, so that it resumes
//
// MILLIONS is FROM's version divided by a million. A base is copied while commits flow, and may have rows from up to
// THROUGH. Those are what the log will write anyway, so it serves any version from there on.
//
// Prune deletes the bases before one that it has read whole, and the segments that end at its AT or before.
//
// An object is a byte for the format (1), a pb.ArchiveVolume compressed with zstd, and the SHA-256 of both.
package archive
