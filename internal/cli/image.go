package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/branchyard/branchyard/api"
	"github.com/branchyard/branchyard/client"
	"github.com/branchyard/branchyard/internal/cli/ociimage"
)

func newImage() *cobra.Command {
	return Family("image", "Manage the OCI images that sandboxes can have as their root",
		newImageAdd(),
		&cobra.Command{
			Use: "list", Short: "List images", Example: "  branchyard image list --json",
			Args: cobra.NoArgs, RunE: Connected(listImages),
		},
		&cobra.Command{
			Use: "remove NAME", Short: "Remove an image that no tenant has", Example: "  branchyard image remove node",
			Args: cobra.ExactArgs(1), RunE: Connected(removeImage),
		},
	)
}

func newImageAdd() *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME SOURCE",
		Short: "Copy an image into the cluster, and give it a name",
		Long: `Copy an image into the cluster. SOURCE is a registry's reference, an archive from "docker save" or in OCI's
format, or an OCI layout's folder. This command does the download, with the credentials of "docker login".
Adding a name again replaces its image for every sandbox that starts afterwards.
That includes those of later attempts and checks. No node calls a registry. An image for another architecture than
--platform is refused, and so is one that workers could not unpack. To tell, this command unpacks it in $TMPDIR, with
empty files. To open an image to all tenants again after --tenant, remove it and add it.`,
		Example: "  branchyard image add node docker.io/library/node:22\n  branchyard image add tools ./tools.tar --tenant red",
		Args:    cobra.ExactArgs(2),
	}
	tenants := command.Flags().StringArray("tenant", nil, "let only this tenant use it (repeatable; default: as before, or all)")
	platform := command.Flags().String("platform", "linux/"+runtime.GOARCH, "the workers' platform")
	command.RunE = Connected(func(c Call) error {
		name, source := c.Operands[0], c.Operands[1]
		if _, err := c.Cluster.AddImage(c.Context(), name, nil, *tenants...); err != nil {
			return err
		}
		added, err := addImage(c, name, source, *platform, *tenants)
		if err != nil {
			return err
		}
		return Report(c.Command, added, func(out io.Writer) { printImages(out, added) })
	})
	return command
}

// addImage stores the parts again if one has gone meanwhile, with the last image that shared it.
func addImage(c Call, name, source, platform string, tenants []string) (*api.Image, error) {
	const tries = 5
	scratch, err := os.MkdirTemp("", "branchyard-image-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	found, err := ociimage.Open(c.Context(), source, platform, scratch)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", source, err)
	}
	progress := NewProgress()
	defer progress.End()
	for try := 1; ; try++ {
		manifest, err := ociimage.Store(c.Context(), c.Cluster, found, scratch, func(bytes int64) {
			progress.Show("%s stored", humanize.IBytes(uint64(bytes)))
		})
		if err != nil {
			return nil, fmt.Errorf("%s: %w", source, err)
		}
		added, err := c.Cluster.AddImage(c.Context(), name, manifest, tenants...)
		if try == tries || !errors.Is(err, client.ErrNotFound) {
			return added, err
		}
	}
}

func listImages(c Call) error {
	images, err := c.Cluster.Images(c.Context())
	if err != nil {
		return err
	}
	return Report(c.Command, &api.ImageList{Images: images}, func(out io.Writer) { printImages(out, images...) })
}

func removeImage(c Call) error {
	images, err := c.Cluster.Images(c.Context())
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(images, func(image *api.Image) bool { return image.Name == c.Operands[0] }) {
		return fmt.Errorf("there is no image %q", c.Operands[0])
	}
	return c.Cluster.RemoveImage(c.Context(), c.Operands[0])
}

func printImages(out io.Writer, images ...*api.Image) {
	Row(out, "IMAGE", "DIGEST", "STORED", "TENANTS")
	for _, image := range images {
		Row(out, image.Name, image.Digest, humanize.IBytes(image.Bytes), cmp.Or(strings.Join(image.Tenants, ","), "all"))
	}
}
