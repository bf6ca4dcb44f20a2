package trace

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/script"
)

// The mix on which PostgreSQL, etcd and git were measured.
const (
	peerFiles    = 200_000
	peerFileSize = 2048
	peerPerDir   = 80
	peerReads    = 20
	peerWrites   = 3
)

// pickPeerFiles returns the files that a run reads. It also rewrites the first peerWrites.
func pickPeerFiles(random *rand.Rand, popular *zipf) []int64 {
	files := distinct(make([]int64, 0, peerWrites+peerReads), peerWrites, random, uniform(int64(len(popular.byRank))))
	return distinct(files, peerReads, random, popular.draw)
}

// commitPath reads 23 files and replaces 3 of them, in a closed loop.
//
// Its text is not filler: it comes from the same recipe as the peers', so that it compresses alike,
// and like theirs it travels from the client.
func commitPath(o Options) *Generator {
	header := o.header(time.Minute)
	header.Tenants = []Tenant{{ID: "agents", Weight: 1}}
	for number := 2; number <= o.Tenants; number++ {
		header.Tenants = append(header.Tenants, Tenant{ID: fmt.Sprintf("agents-%d", number), Weight: 1})
	}
	random := newRandom(o.Seed, -2)
	text := newProse(random)
	header.Files = make([]File, o.scaled(peerFiles, 100))
	for i := range header.Files {
		header.Files[i] = File{Path: fmt.Sprintf("d%02d/d%02d/f%06d.txt", i/(50*peerPerDir), i/peerPerDir%50, i), Text: text.page(random)}
	}
	popular := newZipf(random, int64(len(header.Files)), 0.9)
	return &Generator{header: header, build: func(random *rand.Rand, _ int64, run *Run) {
		run.Steps = make([]script.Step, 0, peerReads+2*peerWrites)
		files := pickPeerFiles(random, popular)
		for _, file := range files {
			run.do(script.Step{Op: script.Read, Path: header.Files[file].Path})
		}
		for _, file := range files[:peerWrites] {
			run.do(script.Step{Op: script.Write, Path: header.Files[file].Path, Text: text.page(random)})
		}
		run.Tenant = header.Tenants[random.IntN(len(header.Tenants))].ID
	}}
}

// prose is 8 MiB of lines of ten words, drawn from 4,096 random words of 2 to 9 letters.
type prose struct {
	text string
	// pageEnds holds the offset after every newline that has a whole page before it.
	pageEnds []int
}

func newProse(random *rand.Rand) *prose {
	vocabulary := make([][]byte, 4096)
	for i := range vocabulary {
		vocabulary[i] = make([]byte, 2+random.IntN(8))
		for letter := range vocabulary[i] {
			vocabulary[i][letter] = byte('a' + random.IntN(26))
		}
	}
	var p prose
	var text []byte
	for words := 1; len(text) < 8<<20; words++ {
		text = append(append(text, vocabulary[random.IntN(len(vocabulary))]...), ' ')
		if words%10 == 0 {
			text[len(text)-1] = '\n'
			if len(text) >= peerFileSize {
				p.pageEnds = append(p.pageEnds, len(text))
			}
		}
	}
	p.text = string(text)
	return &p
}

func (p *prose) page(random *rand.Rand) string {
	end := p.pageEnds[random.IntN(len(p.pageEnds))]
	return p.text[end-peerFileSize : end]
}
