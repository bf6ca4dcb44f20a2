package lifecycle

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"io"
	"time"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/internal/cluster/storeclient"
	"github.com/branchyard/branchyard/internal/worker/branch"
	"github.com/branchyard/branchyard/internal/workspace/keys"
	"github.com/branchyard/branchyard/internal/workspace/limits"
	"github.com/branchyard/branchyard/internal/workspace/pb"
)

const (
	// Output of up to this size always travels in the log, which spares most runs a shard to stage on.
	inlineOutput = 256
	// So do the files of a reserving attempt, up to this size in all: others wait for it, and staging costs a sync.
	inlineReserved = 32 << 10
	// These bound each list of paths in a receipt.
	namedPaths, namedBytes = 1000, 1 << 20
	// hashStep is how much of a large file is read at a time to hash it.
	hashStep = 1 << 20
	// byteCost is about the CPU time that it takes to hash a byte and send it to three replicas.
	byteCost = 3 * time.Nanosecond
)

// seal works out the branch's effects, unless that has been done.
func (s *session) seal() (err error) {
	if s.effects == nil {
		defer s.watch.pause()()
		s.takeGitMessage()
		s.effects, err = s.branch.Seal()
	}
	return err
}

// submit seals the branch and asks to commit it, calling staged just before. It returns nil once the run has its receipt.
func (s *session) submit(staged func()) error { return s.submitWith(nil, staged) }

// submitWith is submit for a run that may have passed its check in a batch.
func (s *session) submitWith(shared *pb.SharedCheck, staged func()) error {
	defer s.watch.pause()()
	exited := s.host.Clock.Now()
	if err := s.seal(); err != nil {
		return err
	}
	if s.exploring() {
		return s.keepForApply()
	}
	if s.spec.DryRun {
		return cmp.Or[error](s.keep(), &ending{outcome: api.Aborted, reason: api.ReasonDryRun, detail: "It was a dry run."})
	}

	submit, uploads, err := s.newSubmit()
	if err != nil {
		return err
	}
	submit.Shared = shared

	sent := s.host.Clock.Now()
	response, err := s.submitSearches(submit, func() (*pb.Response, error) {
		ctx := s.onOutage(s.ctx, staged)
		for {
			submit.CheckedUnder = s.checkedUnder
			response, err := s.stageAndCall(ctx, uploads, &submit.Proofs, staged, &pb.Request{Call: &pb.Request_Submit{Submit: submit}})
			if err != nil || response.Status != pb.Response_CHECK_AGAIN {
				return response, err
			} else if !s.stillUnchecked() {
				return nil, errSettingsChanged
			}
		}
	})
	if barred, ok := errors.AsType[*ending](err); ok && barred.reason == api.ReasonForbidden {
		barred.keeps = true
		return barred
	} else if err != nil {
		s.commitUs = uint64(s.host.Clock.Now().Sub(exited) / time.Microsecond)
		return s.concluded(err)
	}
	s.waitedSince(sent) // it may have been parked, which only a commit that lands reports as that
	if err := s.checkNotLanded(response.Head); err != nil {
		return err
	}
	stale, err := s.branch.Narrow(response.Head, s.family.withoutMarker(response.Stale))
	if err != nil {
		return err
	}
	return &branch.Conflict{Stale: stale}
}

// newSubmit returns the request to commit the sealed branch, and the bodies that it needs staged.
func (s *session) newSubmit() (*pb.Submit, []storeclient.Upload, error) {
	effects := s.effects
	rest, err := s.logChunks(effects)
	if err != nil {
		return nil, nil, err
	}
	uploads, err := s.placeContents(rest, true)
	if err != nil {
		return nil, nil, err
	}
	receipt := s.newReceipt()
	running := s.agentCPU
	if w := s.waiter.Load(); w != nil {
		running = w.cpu
	}
	if running != nil {
		receipt.CpuUs += micros(running())
	}
	ignored := s.allIgnored(effects.Ignored)
	receipt.Ignored, receipt.IgnoredPaths = uint32(ignored.Files), s.shown(ignored.Names)
	receipt.Merged, receipt.Excused = s.shown(effects.Merged), s.shown(effects.Excused)
	submit := &pb.Submit{Commit: &pb.Commit{Fork: effects.Fork, Reads: effects.Reads, Mutations: rest.Mutations, Chunks: s.chunks.Load()}, Receipt: receipt}
	if submit.OwnMailboxes = effects.OwnMailboxes; !s.unbound() {
		submit.Permit = &pb.Permit{Reviewed: s.request.Reviewed || s.request.Operator, PassedCheck: s.requiredCheck, WritePrefixes: effects.WritePrefixes}
	}
	if err := s.claimFamily(submit.Commit); err != nil {
		return nil, nil, err
	}
	if submit.Output, uploads, err = s.outputBody(uploads, s.result.Bytes()); err != nil {
		return nil, nil, err
	}
	submit.Receipt.OutputMasked = s.Output.secrets.hidInOutput()
	return submit, uploads, nil
}

// placeContents is place for each file of some effects. A chunk can hold no deltas.
func (s *session) placeContents(effects *branch.Effects, deltas bool) (uploads []storeclient.Upload, err error) {
	room, largest := limits.LoggedBytes/2-effects.LoggedBytes, int64(s.host.InlineBytes)
	if s.attempt.Load().holds() && effects.FileBytes <= inlineReserved {
		largest = inlineReserved
	}
	for _, content := range effects.Contents {
		body := content.Mutation.Body
		inline := body.Size == 0 || int64(body.Size) <= min(largest, room)
		if deltas && (!inline || body.Size > 0 && !s.isHot(content)) {
			logged, err := placeRewrite(content, room)
			if room -= logged; err != nil {
				return nil, err
			} else if logged > 0 {
				continue
			}
		}
		if inline {
			room -= int64(body.Size)
		}
		shard := keys.ShardOfPath(content.Mutation.Key, s.host.Stores.Shards())
		if uploads, err = s.place(uploads, storeclient.Upload{Shard: shard, Body: body, Data: content.Data, Source: content.Source}, inline); err != nil {
			return nil, err
		}
	}
	return uploads, nil
}

// place hashes a body, and either puts its bytes in it or names it and adds it to the uploads.
func (r *Run) place(uploads []storeclient.Upload, upload storeclient.Upload, inline bool) ([]storeclient.Upload, error) {
	body := upload.Body
	body.Delta = nil
	if r.host.Charge != nil {
		r.host.Charge(time.Duration(body.Size) * byteCost)
	}
	if upload.Source == nil {
		sum := sha256.Sum256(upload.Data)
		body.Sha256 = sum[:]
	} else {
		hash := sha256.New()
		var kept bytes.Buffer
		to := io.Writer(hash)
		if inline {
			kept.Grow(int(body.Size))
			to = io.MultiWriter(hash, &kept)
		}
		if _, err := io.CopyBuffer(to, io.NewSectionReader(upload.Source, 0, int64(body.Size)), make([]byte, min(body.Size+1, hashStep))); err != nil {
			return nil, err
		}
		body.Sha256, upload.Data = hash.Sum(nil), kept.Bytes()
	}
	if inline {
		body.Serial, body.Ordinal, body.Inline = 0, 0, upload.Data
		return uploads, nil
	}
	r.ordinal++
	body.Serial, body.Ordinal = r.serial(), r.ordinal
	return append(uploads, upload), nil
}

// runBody is place for bytes that live with the run's receipt. No bytes make no body.
func (r *Run) runBody(uploads []storeclient.Upload, data []byte) (*pb.Body, []storeclient.Upload) {
	body, uploads, _ := r.placeWithReceipt(uploads, storeclient.Upload{Data: data}, int64(len(data))) // only a Source can fail
	return body, uploads
}

// outputBody is runBody for the output so far, followed by a result that is yet to be delivered.
func (r *Run) outputBody(uploads []storeclient.Upload, result []byte) (*pb.Body, []storeclient.Upload, error) {
	stored := r.Output.encode(result)
	return r.placeWithReceipt(uploads, storeclient.Upload{Source: stored}, stored.Size())
}

func (r *Run) placeWithReceipt(uploads []storeclient.Upload, upload storeclient.Upload, size int64) (*pb.Body, []storeclient.Upload, error) {
	if size == 0 {
		return nil, uploads, nil
	}
	upload.Shard, upload.Body = keys.ShardOfName(r.spec.Id, r.host.Stores.Shards()), &pb.Body{Size: uint64(size)}
	uploads, err := r.place(uploads, upload, size <= int64(max(r.host.InlineBytes, inlineOutput)))
	if err != nil {
		return nil, nil, err
	}
	return upload.Body, uploads, nil
}

// newReceipt returns the part of a receipt that only the worker knows, whatever the outcome.
func (r *Run) newReceipt() *api.Receipt {
	own, _ := r.ownMessage.Load().(string)
	author, _ := r.author.Load().(string)
	aside, _ := r.aside.Load().(string)
	return &api.Receipt{
		Author: r.Output.secrets.Mask(author), Detail: aside,
		Message: r.Output.secrets.Mask(cmp.Or(r.spec.Message, own, r.inheritedMessage)), AppliedFrom: r.applying().GetRun(),
		Repairs: r.repairs + r.origin.repairs, ReadHistory: r.readHistory.Load(),
		Refreshes: r.refreshed, FromSnapshot: r.origin.current,
		WaitedUs: micros(time.Duration(r.tally.waited.Load())), WaitedBeforeUs: micros(time.Duration(r.tally.waitedBefore.Load())),
		CpuUs: micros(time.Duration(r.tally.cpu.Load())), Checks: r.checkUse(),
	}
}

// shown returns paths as a receipt gives them.
func (r *Run) shown(paths []string) (texts []string) {
	for i, size := 0, 0; i < min(len(paths), namedPaths) && size < namedBytes; i++ {
		texts = append(texts, api.QuotePath(r.Output.secrets.Mask(paths[i])))
		size += len(texts[i])
	}
	return texts
}
