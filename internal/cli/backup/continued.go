package backup

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"

	"github.com/branchyard/branchyard/client"
)

// continuedTrailer is a line that a restore from an archive adds to the origins.
const continuedTrailer = "Continued-From: %d %s"

// Continue returns the origins of a cluster that has another's commits, with their numbers. Before is what that one had.
func Continue(before string, from Origin) string {
	return before + "\n" + fmt.Sprintf(continuedTrailer, from.Version, from.Cluster) + fmt.Sprintf(restoreTrailer, rand.Text())
}

// Continued returns the clusters whose commits up to a version are this one's too, with the same numbers, newest first.
func Continued(ctx context.Context, cluster *client.Client) (origins []Origin, err error) {
	note, _, err := originsNote(ctx, cluster)
	for line := range strings.Lines(note) {
		var origin Origin
		if count, _ := fmt.Sscanf(line, continuedTrailer, &origin.Version, &origin.Cluster); count > 0 {
			origins = append([]Origin{origin}, origins...)
		}
	}
	return origins, err
}
