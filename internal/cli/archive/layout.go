package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/branchyard/branchyard/internal/cli/archive/bucket"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	format = 1

	baseFolder, logFolder, confirmedFolder = "base/", "log/", "confirmed/"
	versionsPerFolder                      = 1_000_000
)

type mark struct{ version, index uint64 }

func markOf(at *pb.ArchivePosition) mark { return mark{at.GetVersion(), at.GetIndex()} }

func (m mark) String() string { return fmt.Sprintf("%012d.%012d", m.version, m.index) }

func (m mark) compare(other mark) int {
	return cmp.Or(cmp.Compare(m.version, other.version), cmp.Compare(m.index, other.index))
}

func (m mark) before(other mark) bool { return m.compare(other) < 0 }

func parseMark(text string) (m mark, ok bool) {
	_, err := fmt.Sscanf(text, "%d.%d", &m.version, &m.index)
	return m, err == nil && m.String() == text
}

// A span is the two marks in the name of a base or a segment.
type span struct{ from, to mark }

func parseSpan(name string) (span, bool) {
	first, second, _ := strings.Cut(name, "-")
	from, hasFrom := parseMark(first)
	to, hasTo := parseMark(second)
	return span{from, to}, hasFrom && hasTo
}

func (s span) baseName() string    { return fmt.Sprintf("%s%v-%v", baseFolder, s.from, s.to) }
func (s span) segmentName() string { return fmt.Sprintf("%s-%v", segmentPrefix(s.from), s.to) }

func segmentPrefix(from mark) string {
	return fmt.Sprintf("%s%06d/%v", logFolder, from.version/versionsPerFolder, from)
}

// A DamageError names an object that is missing, or not as it was written.
type DamageError struct{ URL, Fault string }

func (e *DamageError) Error() string { return e.URL + " is " + e.Fault }

func isDamage(err error) bool { return errors.As(err, new(*DamageError)) }

// A shelf is one history's part of a bucket.
type shelf struct {
	bucket  bucket.Bucket
	history string
	encoder *zstd.Encoder
	decoder *zstd.Decoder
}

func newShelf(b bucket.Bucket, history string) *shelf {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(parallelParts)) // the options are valid
	decoder, _ := zstd.NewReader(nil)
	return &shelf{b, history, encoder, decoder}
}

// histories returns the ids of those that a bucket holds.
func histories(ctx context.Context, b bucket.Bucket) (ids []string, err error) {
	names, err := b.List(ctx, "")
	isID := regexp.MustCompile(`^[0-9a-f]{16}/$`)
	for _, name := range names {
		if isID.MatchString(name) {
			ids = append(ids, strings.TrimSuffix(name, "/"))
		}
	}
	return ids, err
}

func (s *shelf) path(name string) string { return s.history + "/" + name }

func (s *shelf) damage(name, fault string) error {
	return &DamageError{s.bucket.String() + "/" + s.path(name), fault}
}

func (s *shelf) put(ctx context.Context, name string, volume *pb.ArchiveVolume) error {
	volume.Name = s.path(name)
	plain, err := volume.MarshalVT()
	if err != nil {
		return err
	}
	object := s.encoder.EncodeAll(plain, []byte{format})
	sum := sha256.Sum256(object)
	return s.bucket.Put(ctx, volume.Name, append(object, sum[:]...))
}

func (s *shelf) get(ctx context.Context, name string) (*pb.ArchiveVolume, error) {
	object, err := s.bucket.Get(ctx, s.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, s.damage(name, "missing")
	} else if err != nil {
		return nil, fmt.Errorf("reading %s: %w", s.path(name), err)
	}
	end := max(0, len(object)-sha256.Size)
	if sum := sha256.Sum256(object[:end]); end == 0 || !bytes.Equal(sum[:], object[end:]) {
		return nil, s.damage(name, "damaged")
	} else if object[0] != format {
		return nil, fmt.Errorf("%s has format %d, and this program reads only format %d", s.path(name), object[0], format)
	}
	volume := &pb.ArchiveVolume{}
	if plain, err := s.decoder.DecodeAll(object[1:end], nil); err != nil || volume.UnmarshalVTUnsafe(plain) != nil || volume.Name != s.path(name) {
		return nil, s.damage(name, "damaged")
	}
	return volume, nil
}

// read visits the records of a base or a segment, those of one object at a time.
func (s *shelf) read(ctx context.Context, name string, visit func([]*pb.ArchiveRecord) error) (*pb.ArchiveVolume, error) {
	volume, err := s.get(ctx, name)
	for i := 0; err == nil && i <= len(volume.Parts); i++ {
		holder := volume
		if i < len(volume.Parts) {
			if holder, err = s.get(ctx, volume.Parts[i]); err != nil {
				break
			}
		}
		records := make([]*pb.ArchiveRecord, len(holder.Records))
		for n, encoded := range holder.Records {
			if records[n] = new(pb.ArchiveRecord); records[n].UnmarshalVT(encoded) != nil {
				return nil, s.damage(name, "damaged")
			}
		}
		err = visit(records)
	}
	return volume, err
}

// ignore is for a read that only checks the objects.
func ignore([]*pb.ArchiveRecord) error { return nil }

// A nameSet has the names of objects that the bucket holds.
type nameSet map[string]bool

// missing names the first of some parts that is not held.
func (s *shelf) missing(parts []string, held nameSet) error {
	if i := slices.IndexFunc(parts, func(part string) bool { return !held[part] }); i >= 0 {
		return s.damage(parts[i], "missing")
	}
	return nil
}

// listBases returns their spans, in the order of their ends.
func (s *shelf) listBases(ctx context.Context) ([]span, error) {
	return s.spansAndParts(ctx, baseFolder, nameSet{})
}

// spansAndParts returns the spans that the names in a folder give, in the order of their ends, and adds its other names to a set.
func (s *shelf) spansAndParts(ctx context.Context, folder string, parts nameSet) (spans []span, err error) {
	names, err := s.bucket.List(ctx, s.path(folder))
	for _, name := range names {
		if found, ok := parseSpan(name); ok {
			spans = append(spans, found)
		} else {
			parts[folder+name] = true
		}
	}
	slices.SortFunc(spans, func(a, b span) int { return a.to.compare(b.to) })
	return spans, err
}

// segments returns at least those that end at a version or later, in the order of their ends. None is longer than a folder.
func (s *shelf) segments(ctx context.Context, version uint64) ([]span, error) {
	return s.segmentsAndParts(ctx, version, nameSet{})
}

// segmentsAndParts adds the names of their parts to a set.
func (s *shelf) segmentsAndParts(ctx context.Context, version uint64, parts nameSet) (all []span, err error) {
	folders, err := s.bucket.List(ctx, s.path(logFolder))
	for _, folder := range folders {
		if number, notOurs := strconv.ParseUint(strings.TrimSuffix(folder, "/"), 10, 64); notOurs == nil && number+1 >= version/versionsPerFolder {
			spans, err := s.spansAndParts(ctx, logFolder+folder, parts)
			if all = append(all, spans...); err != nil {
				return nil, err
			}
		}
	}
	slices.SortFunc(all, func(a, b span) int { return a.to.compare(b.to) })
	return all, err
}

// listConfirmations returns their marks in order.
func (s *shelf) listConfirmations(ctx context.Context) (marks []mark, err error) {
	names, err := s.bucket.List(ctx, s.path(confirmedFolder))
	for _, name := range names {
		if m, ok := parseMark(name); ok {
			marks = append(marks, m)
		}
	}
	slices.SortFunc(marks, mark.compare)
	return marks, err
}

// follow goes on from a mark through segments, which are in the order of their ends, and returns how far it got.
// It offers take each one that would lead further, and stops when that fails.
func follow(at mark, segments []span, take func(span) (bool, error)) (mark, error) {
	for _, next := range segments {
		if at.before(next.from) || !at.before(next.to) {
			continue
		}
		if taken, err := take(next); err != nil {
			return at, err
		} else if taken {
			at = next.to
		}
	}
	return at, nil
}
