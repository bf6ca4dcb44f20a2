package backup

import (
	"context"
	"fmt"
	"strings"

	"github.com/branchyard/branchyard/client"
)

// The lines of a restore's commit message: one for the backup, and one for each cluster that the workspace has been in, newest first.
const (
	restoreSubject = "Restore the backup of version %d"
	originTrailer  = "Restored-From: %d %s"
)

// An Origin is a cluster whose commits up to a version this workspace has, through one restore or several.
type Origin struct {
	// Cluster is empty if the backup does not say.
	Cluster string `json:"cluster"`
	Version uint64 `json:"version"`
}

func (b *Backup) message() string {
	lines := []string{fmt.Sprintf(restoreSubject, b.Version), ""}
	for _, origin := range append([]Origin{{b.manifest.Cluster, b.Version}}, b.manifest.Origins...) {
		lines = append(lines, strings.TrimSpace(fmt.Sprintf(originTrailer, origin.Version, origin.Cluster)))
	}
	return strings.Join(lines, "\n")
}

// Origins reads a cluster's origins from its first commit. There are none if that was no restore, or is no longer kept.
func Origins(ctx context.Context, cluster *client.Client) (origins []Origin, err error) {
	if head, err := cluster.Head(ctx); err != nil || head == 0 {
		return nil, err
	}
	commits, err := cluster.Log(ctx, "", new(uint64(1)), 1)
	if err != nil || len(commits) == 0 {
		return nil, err
	}
	var restored Origin
	if count, _ := fmt.Sscanf(commits[0].Message, restoreSubject, &restored.Version); count == 0 {
		return nil, nil
	}
	for line := range strings.Lines(commits[0].Message) {
		var origin Origin
		if count, _ := fmt.Sscanf(line, originTrailer, &origin.Version, &origin.Cluster); count > 0 {
			origins = append(origins, origin)
		}
	}
	if len(origins) == 0 {
		origins = append(origins, restored)
	}
	return origins, nil
}
