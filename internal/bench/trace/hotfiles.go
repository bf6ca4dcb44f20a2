package trace

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/branchyard/branchyard/internal/workspace/script"
)

// hotVariants are named after the hot file's rule. "both" has a changelog and a lockfile.
var hotVariants = []string{"append", "keys", "lines", "both", "none"}

const (
	// hotRate keeps about 2,000 agents thinking, retries included, as the peers' closed loop does.
	hotRate  = 6000
	hotShare = 0.06
	hotThink = 200 * time.Millisecond

	tableFile  = "TABLE"
	tableLines = 20_000
	tallyFile  = "TALLY"
)

// hotFiles is the mix of commitPath with think time, in which some runs also edit one hot file.
func hotFiles(o Options) *Generator {
	thinkMs := o.thinkMs(hotThink)
	header := o.header(time.Minute + time.Duration(thinkMs)*time.Millisecond)
	header.Tenants = []Tenant{{ID: "agents", Weight: 1}}
	const pad = peerFileSize / script.FillerLineBytes
	tree := Tree{Root: "src", Count: o.scaled(peerFiles, 100), PerDir: peerPerDir, Text: strings.Repeat("0", 32) + "\n", Pads: []int64{pad}}
	var popular *zipf
	if !o.HotOnly {
		header.Trees, popular = []Tree{tree}, newZipf(newRandom(o.Seed, -2), tree.Count, 0.9)
	}
	rules := []string{o.Variant}
	if o.Variant == "both" {
		rules = []string{"append", "keys"}
	}
	for _, rule := range rules {
		file := hotFile(rule, o.Seed)
		if header.Files = append(header.Files, file); rule != "none" {
			header.Merge = append(header.Merge, Merge{file.Path, rule})
		}
	}
	return &Generator{header: header, rate: steady(o.rate(hotRate)), build: func(random *rand.Rand, number int64, run *Run) {
		run.Tenant, run.Label = header.Tenants[0].ID, "ordinary"
		var rewritten []int64
		if !o.HotOnly {
			files := pickPeerFiles(random, popular)
			run.readAll(&tree, files)
			rewritten = files[:peerWrites]
		}
		// The edit comes before the thinking, so that it races every edit that lands meanwhile.
		if o.HotOnly || random.Float64() < hotShare {
			rule := rules[random.IntN(len(rules))]
			run.Label = "hot-" + rule
			run.do(hotEdit(rule, random, run))
		}
		if thinkMs > 0 {
			run.do(think(thinkMs))
		}
		for _, file := range rewritten {
			run.do(script.Step{Op: script.Write, Path: tree.Path(file), Text: fmt.Sprintf("run %028d\n", number), Number: pad})
		}
	}}
}

func hotFile(rule string, seed int64) File {
	switch rule {
	case "append":
		return File{Path: changelog}
	case "keys":
		return File{Path: lockfile, Text: lockfileText(seed, tidewaterLockKeys)}
	case "lines":
		return File{Path: tableFile, Pad: tableLines}
	}
	return File{Path: tallyFile, Text: "0\n", Pad: 31}
}

func hotEdit(rule string, random *rand.Rand, run *Run) script.Step {
	switch rule {
	case "append":
		return appendToChangelog(run)
	case "keys":
		return bumpLockKey(random, tidewaterLockKeys)
	case "lines":
		return script.Step{Op: script.EditLine, Path: tableFile, Number: random.Int64N(tableLines), Text: "{next} " + run.ID}
	}
	return script.Step{Op: script.Add, Path: tallyFile, Number: 1}
}
