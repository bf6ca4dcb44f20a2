package backup

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/workspace/access"
)

// The lines of a restore's commit message: one for the backup, and one for each cluster that the workspace has been in, newest first.
const (
	restoreSubject = "Restore the backup of version %d"
	originTrailer  = "Restored-From: %d %s"
	// The context key has this too, so that no two restores begin the same history. See package historyid.
	restoreTrailer = "\nRestore: %s"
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

// originsNote returns what restores have left under access.Origins, if anything, and the head.
func originsNote(ctx context.Context, cluster *client.Client) (note string, head uint64, err error) {
	if head, err = cluster.Head(ctx); err != nil || head == 0 {
		return "", 0, err
	}
	value, err := cluster.Context(ctx, access.Origins, &head)
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrDenied) {
		err = nil
	}
	return string(value), head, err
}

// restoreMessage returns the message of the restore of a backup that made the workspace, or another text if none did.
// A restore that left no context key has only its commit, for as long as that is kept.
func restoreMessage(ctx context.Context, cluster *client.Client) (string, error) {
	note, head, err := originsNote(ctx, cluster)
	if first, _, _ := strings.Cut(note, "\n"); err != nil || head == 0 || first != "" {
		return note, err
	}
	commits, err := cluster.Log(ctx, "", new(uint64(1)), 1)
	if err != nil || len(commits) == 0 {
		return "", err
	}
	return commits[0].Message, nil
}

// Origins returns a cluster's origins. There are none unless it was restored from a backup.
func Origins(ctx context.Context, cluster *client.Client) (origins []Origin, err error) {
	message, err := restoreMessage(ctx, cluster)
	var restored Origin
	if count, _ := fmt.Sscanf(message, restoreSubject, &restored.Version); count == 0 {
		return nil, err
	}
	for line := range strings.Lines(message) {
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
