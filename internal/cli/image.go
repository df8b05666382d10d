package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func init() {
	registerGroup("image", "List and delete the versions in the registry", newImageListCommand, newImageFilesCommand, newImageDeleteCommand)
}

func newImageListCommand() *cobra.Command {
	return newListCommand("List the versions of one repository, or of all, oldest first", func(command *cobra.Command, request protocol.ListRequest) error {
		return printListing(command, protocol.ListImages, request, []any{"VERSION", "CREATED", "TAGS"}, func(image protocol.ImageInfo) []any {
			return []any{protocol.Reference{Repository: image.Repository, Digest: image.Digest}, formatUnixTime(image.UnixTime), strings.Join(image.Tags, ",")}
		})
	})
}

func newImageDeleteCommand() *cobra.Command {
	return newDeleteCommand("Delete a version that no tag names", protocol.DeleteImage)
}
