//go:build !robot

package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func newSetZonesCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "set-zones NAME=ZONE...",
		Short:   "Assign nodes to zones; repair then spreads the replicas. NAME= for every node removes the zones",
		Example: "  wisp cluster set-zones a=east b=east c=west d=west e=north",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			zonesByNode, err := parseNodeZones(arguments)
			if err != nil {
				return err
			}
			if _, err := callRegistry(command, protocol.SetZones, zonesByNode); err != nil {
				return err
			}
			fmt.Fprintln(command.ErrOrStderr(), `changed the zones. The stored packs are spread over them once "wisp cluster status" succeeds`)
			return nil
		},
	}
}

// parseNodeZones parses texts of the form NAME=ZONE.
func parseNodeZones(texts []string) (protocol.NodeZones, error) {
	zonesByNode := protocol.NodeZones{}
	for _, text := range texts {
		name, zone, hasZone := strings.Cut(text, "=")
		if !hasZone {
			return nil, fmt.Errorf("invalid zone assignment %q: expected NAME=ZONE", text)
		}
		if _, isRepeated := zonesByNode[name]; isRepeated {
			return nil, fmt.Errorf("node %q has more than one zone assignment", name)
		}
		zonesByNode[name] = zone
	}
	return zonesByNode, nil
}

// formatZones returns the rows of "wisp cluster status" that list the nodes of each zone.
func formatZones(status protocol.ClusterStatus) (rows [][]any) {
	namesByZone := map[string][]string{}
	for _, node := range status.Nodes {
		if node.Zone != "" {
			namesByZone[node.Zone] = append(namesByZone[node.Zone], node.Name)
		}
	}
	for _, zone := range slices.Sorted(maps.Keys(namesByZone)) {
		rows = append(rows, []any{"Zone " + zone + ":", strings.Join(namesByZone[zone], ", ")})
	}
	if status.ZoneWarning != "" {
		rows = append(rows, []any{"Warning:", status.ZoneWarning})
	}
	return rows
}
