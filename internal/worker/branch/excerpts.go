package branch

import "github.com/branchyard/branchyard/internal/workspace/merge"

// Most runs that use a hot merged file get or set a key or two. If each worker held the file for them, each would have to
// follow every edit. So such a draft starts partial, from the stores' excerpts, and is completed only if something else
// needs the bytes. It counts against the branch's limits as a whole one does, but borrows no memory for its base until then.

// draftForUse returns the file's draft, fit for a use of a key. If use is nil it is whole.
func (f *file) draftForUse(b *Branch, use *merge.KeyUse) (*merge.Draft, error) {
	var settled bool
	var err error
	switch e := f.entry; {
	case use == nil:
	case f.draft.IsPartial() && f.draftFor == e:
		settled, err = f.extendDraft(b, *use)
	case e.contentRead || b.options.Open: // the worker has the content, or will want it for the branch's next backup
	case f.draft == nil && !f.isLink() && e.wasFile() && !e.replaced && f.origin.stored == e.base && f.own.size == 0:
		settled, err = f.startDraft(b, *use)
	}
	if settled || err != nil {
		return f.draft, err
	}
	return b.draftOf(f)
}

// startDraft gives a file that is as it was committed a partial draft, if an excerpt settles the use.
func (f *file) startDraft(b *Branch, use merge.KeyUse) (bool, error) {
	base := b.originOf(f.entry)
	match, err := b.match(base.path)
	if match.Rule.Format = b.formatOf(base.path); err != nil || !use.FitsExcerpt(match.Rule) {
		return false, err
	}
	excerpt, err := base.snapshot.Excerpt(b.ctx, base.path, base.stored, use.Key)
	if excerpt == nil {
		return false, b.stored(err)
	}
	b.space.unfetched += base.size()
	if err := b.space.chargeDraft(base.size()); err != nil {
		b.space.unfetched -= base.size()
		return false, err
	}
	b.empty(f)
	f.draft, f.draftFor, f.draftBytes, f.draftBase = merge.NewPartialDraft(match.Rule, base.size()), f.entry, base.size(), &base
	f.draft.AddExcerpt(use.Key, excerpt)
	return true, nil
}

// extendDraft reports whether a partial draft settles a use, if need be with one more excerpt.
func (f *file) extendDraft(b *Branch, use merge.KeyUse) (bool, error) {
	if takes, has := f.draft.Takes(use); !takes || has {
		return takes, nil
	}
	base := f.draftBase
	excerpt, err := base.snapshot.Excerpt(b.ctx, base.path, base.stored, use.Key)
	if excerpt == nil {
		return false, b.stored(err)
	}
	f.draft.AddExcerpt(use.Key, excerpt)
	return true, nil
}

// completeDraft fetches the base of the file's draft, if it has a partial one.
func (f *file) completeDraft(b *Branch) error {
	if !f.draft.IsPartial() {
		return nil
	}
	size := f.draftBase.size()
	if err := b.space.need(size); err != nil {
		return err
	}
	base, err := b.originRope(*f.draftBase)
	if err != nil {
		return err
	} else if err := f.draft.Complete(base); err != nil {
		return b.fail(err)
	}
	b.space.unfetched, f.draftBase = b.space.unfetched-size, nil
	b.space.shareBase(f.draft)
	return nil
}
