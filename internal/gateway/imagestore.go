package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/workspace/image"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

// Package image says how images are stored. A manifest's commit reads the keys of its parts, and a sweep reads
// manifestToken, which every manifest's commit writes. So no manifest ever names a part that is gone.
const manifestToken = keys.ImagePrefix + "token"

const (
	// namingLimit bounds the time from storing a manifest to naming it, and a sweep spares it for ten times as long.
	namingLimit = time.Minute
	// uploadLimit is how long a sweep spares a part that no manifest has named.
	uploadLimit = 24 * time.Hour
	// sweptAtOnce keeps a sweep within the size of a commit.
	sweptAtOnce = 20_000
)

func (g *gateway) PutImagePart(ctx context.Context, part *api.ImagePart) (*api.Empty, error) {
	if err := mayManageImages(callerOf(ctx)); err != nil {
		return nil, err
	}
	key := image.PartKey(part.Sha256)
	if _, err := g.imageValue(ctx, key, nil); len(part.Data) == 0 || connect.CodeOf(err) != connect.CodeNotFound {
		return &api.Empty{}, err
	}
	if hash := sha256.Sum256(part.Data); len(part.Data) > image.PartBytes || !bytes.Equal(hash[:], part.Sha256) {
		return nil, invalid("a part of an image has at most %d bytes, and comes with their SHA-256", image.PartBytes)
	}
	shard := keys.ShardOfName(key, g.stores.Shards())
	id := key + "/" + rand.Text()
	for keys.ShardOfName(id, g.stores.Shards()) != shard {
		id = key + "/" + rand.Text()
	}
	return &api.Empty{}, g.writeImages(ctx, id, func(run *ownRun, at storeclient.Snapshot) (*pb.Submit, error) {
		if _, found, err := at.ContextGet(ctx, key); found || err != nil {
			return nil, cmp.Or(err, unavailable("the part has just been stored by another call"))
		}
		body := &pb.Body{Size: uint64(len(part.Data)), Sha256: part.Sha256, Serial: run.attempt.Serial}
		proofs, err := patiently(ctx, func(ctx context.Context) ([]*pb.StageProof, error) {
			return g.stores.Stage(ctx, run.tenant, []storeclient.Upload{{Shard: shard, Body: body, Data: part.Data}})
		})
		value, _ := (&pb.StoredPart{Body: body, StoredUnixNs: time.Now().UnixNano()}).MarshalVT() // it cannot fail
		commit := &pb.Commit{Reads: []keys.Key{keys.Context(key)}, Mutations: []*pb.Mutation{putValue(key, value)}}
		return &pb.Submit{Commit: commit, Output: body, Proofs: proofs}, err
	})
}

func (g *gateway) GetImagePart(ctx context.Context, part *api.ImagePart) (*api.ImagePart, error) {
	who, key, stored := callerOf(ctx), image.PartKey(part.Sha256), &pb.StoredPart{}
	if err := who.mustBeOperator("read images"); err != nil {
		return nil, err
	}
	value, err := g.imageValue(ctx, key, part.At)
	if err := cmp.Or(err, stored.UnmarshalVT(value)); err != nil {
		return nil, err
	}
	if err := makeRoom(ctx, stored.Body.GetSize()); err != nil {
		return nil, err
	}
	part.Data, err = patiently(ctx, func(ctx context.Context) ([]byte, error) {
		return g.stores.RunBody(ctx, who.tenant, key, stored.Body)
	})
	return part, err
}

func (g *gateway) imageValue(ctx context.Context, key string, at *uint64) ([]byte, error) {
	v, err := g.viewAt(ctx, at)
	if err != nil {
		return nil, err
	}
	found, err := queuePorts{g}.Get(ctx, callerOf(ctx).tenant, v.Version, key)
	if err != nil {
		return nil, err
	} else if found[0].Kind != pb.Entry_VALUE {
		return nil, missingImageKey(key)
	}
	return found[0].Content, nil
}

func missingImageKey(key string) error {
	return notFound("the cluster has no image %.100s", strings.TrimPrefix(key, keys.ImagePrefix))
}

func putValue(key string, value []byte) *pb.Mutation {
	return &pb.Mutation{Op: pb.Mutation_PUT_CONTEXT, Key: key, Value: value}
}

// putManifest stores a manifest if all of its parts are there, and returns their size.
func (g *gateway) putManifest(ctx context.Context, manifest *api.ImageManifest) (size uint64, err error) {
	err = g.writeImages(ctx, "image-"+rand.Text(), func(_ *ownRun, at storeclient.Snapshot) (*pb.Submit, error) {
		names := slices.Compact(slices.Sorted(slices.Values(image.PartKeys(manifest))))
		entries, err := at.ContextEntries(ctx, names)
		if err != nil {
			return nil, err
		}
		value, _ := manifest.MarshalVT() // it cannot fail
		commit := &pb.Commit{Mutations: []*pb.Mutation{
			putValue(image.ManifestPrefix+image.Digest(manifest.Config), value), putValue(manifestToken, []byte{1}),
		}}
		for i, entry := range entries {
			part := &pb.StoredPart{}
			if entry.Kind != pb.Entry_VALUE || part.UnmarshalVT(entry.Content) != nil {
				return nil, missingImageKey(names[i])
			}
			size, commit.Reads = size+part.Body.GetSize(), append(commit.Reads, keys.Context(names[i]))
		}
		return &pb.Submit{Commit: commit}, nil
	})
	return size, err
}

// sweepImages deletes the manifests that have no name, and the parts that no manifest has.
// former is an image that has just lost its name, or nil.
func (g *gateway) sweepImages(ctx context.Context, former *api.Image) error {
	nothing := errors.New("nothing is unused")
	err := g.writeImages(ctx, "image-"+rand.Text(), func(run *ownRun, at storeclient.Snapshot) (*pb.Submit, error) {
		entries, err := queuePorts{g}.List(ctx, run.tenant, at.Version, keys.ImagePrefix, true)
		if err := cmp.Or(err, g.awaitConfig(run.configEpoch)); err != nil {
			return nil, err
		}
		unused, err := unusedImageKeys(entries, g.link.Config().Images, former, time.Now())
		if len(unused) == 0 {
			return nil, cmp.Or(err, nothing)
		}
		commit := &pb.Commit{Reads: []keys.Key{keys.Context(manifestToken)}}
		for _, key := range unused[:min(len(unused), sweptAtOnce)] {
			commit.Mutations = append(commit.Mutations, &pb.Mutation{Op: pb.Mutation_DELETE_CONTEXT, Key: key})
		}
		return &pb.Submit{Commit: commit}, nil
	})
	if errors.Is(err, nothing) {
		return nil
	}
	return err
}

// unusedImageKeys returns the keys to delete, those of manifests first.
func unusedImageKeys(entries []*pb.Entry, named []*api.Image, former *api.Image, now time.Time) ([]string, error) {
	var unused []string
	needed := map[string]bool{} // has every part that some manifest has
	for _, entry := range entries {
		digest, isManifest := strings.CutPrefix(entry.Name, image.ManifestPrefix)
		if !isManifest {
			continue
		}
		manifest := &api.ImageManifest{}
		if err := manifest.UnmarshalVT(entry.Content); err != nil {
			return nil, err
		}
		recent := now.Sub(time.Unix(0, manifest.AddedUnixNs)) < 10*namingLimit
		awaitsName := recent && manifest.AddedUnixNs != former.GetAddedUnixNs()
		stays := awaitsName || slices.ContainsFunc(named, func(image *api.Image) bool { return image.Digest == digest })
		if !stays {
			unused = append(unused, entry.Name)
		}
		for _, key := range image.PartKeys(manifest) {
			needed[key] = needed[key] || stays
		}
	}
	for _, entry := range entries {
		stays, wasUsed := needed[entry.Name]
		if stays || !strings.HasPrefix(entry.Name, image.PartPrefix) {
			continue
		}
		part := &pb.StoredPart{}
		if err := part.UnmarshalVT(entry.Content); err != nil {
			return nil, err
		}
		if wasUsed || now.Sub(time.Unix(0, part.StoredUnixNs)) > uploadLimit {
			unused = append(unused, entry.Name)
		}
	}
	return unused, nil
}

func (g *gateway) writeImages(
	ctx context.Context, id string, prepare func(*ownRun, storeclient.Snapshot) (*pb.Submit, error),
) error {
	call := &pb.Accept{Run: id, Operators: true}
	return g.keepBooks(callerOf(ctx).tenant, "the images", call, func(run *ownRun) (*pb.Submit, error) {
		return prepare(run, g.stores.At(run.tenant, run.fork))
	})
}
