// Package kubernetes writes the inputs of the Helm chart in packaging/chart, and restarts the chart's pods.
package kubernetes

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"sigs.k8s.io/yaml"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/server"
)

// nodePort is the client port of the chart's pods. The next one is for Raft.
const nodePort = 7443

// namePattern keeps the name of a StatefulSet, which joins two names, within Kubernetes' limit of 52 characters.
var namePattern = regexp.MustCompile(`^[a-z]([a-z0-9-]{0,22}[a-z0-9])?$`)

// chartValues is the generated part of the chart's values. It has no private key.
type chartValues struct {
	Name          string                `json:"name"`
	CACertificate string                `json:"caCertificate"`
	Nodes         map[string]nodeValues `json:"nodes"`
}

type nodeValues struct {
	Role       string `json:"role"`
	Zone       string `json:"zone,omitempty"`
	SecretName string `json:"secretName"`
}

// GetValuesPath returns the path of the values file for helm.
func GetValuesPath(directory server.ClusterDirectory) string {
	return filepath.Join(string(directory), "kubernetes-values.yaml")
}

// GetSecretsPath returns the path of the file with one Secret for each node.
func GetSecretsPath(directory server.ClusterDirectory) string {
	return filepath.Join(string(directory), "kubernetes-secrets.yaml")
}

// FormatNodeAddress returns the NAME=HOST:PORT of a node's pod. The host resolves within any one namespace.
func FormatNodeAddress(installationName, nodeName string) (string, error) {
	for _, name := range []string{installationName, nodeName} {
		if !namePattern.MatchString(name) {
			return "", fmt.Errorf("invalid name %q for Kubernetes: expected no address, and 1 to 24 lower-case letters, digits or inner '-', starting with a letter", name)
		}
	}
	return fmt.Sprintf("%[2]s=%[1]s-%[2]s-0.%[1]s:%[3]d", installationName, nodeName, nodePort), nil
}

// ReadInstallationName returns the name that WriteManifests has recorded, or "" if directory is not for Kubernetes.
func ReadInstallationName(directory server.ClusterDirectory) (string, error) {
	content, err := os.ReadFile(GetValuesPath(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	var values chartValues
	if err == nil {
		err = yaml.Unmarshal(content, &values)
	}
	if err == nil && !namePattern.MatchString(values.Name) {
		err = fmt.Errorf("invalid name %q", values.Name)
	}
	if err != nil {
		return "", fmt.Errorf("read %s: %w", GetValuesPath(directory), err)
	}
	return values.Name, nil
}

// WriteManifests writes the values and Secrets of every node that has a subdirectory in directory.
func WriteManifests(directory server.ClusterDirectory, installationName string) error {
	authorities, authoritiesErr := os.ReadFile(directory.CAPath())
	entries, entriesErr := os.ReadDir(string(directory))
	if err := errors.Join(authoritiesErr, entriesErr); err != nil {
		return err
	}
	values := chartValues{Name: installationName, CACertificate: string(authorities), Nodes: map[string]nodeValues{}}
	var secrets []byte
	for _, entry := range entries {
		configPath := directory.ConfigPath(entry.Name())
		if _, err := os.Stat(configPath); !entry.IsDir() || errors.Is(err, fs.ErrNotExist) {
			continue
		}
		node, err := readNodeAddress(configPath, installationName, entry.Name())
		if err != nil {
			return err
		}
		secretName, secret, err := encodeSecret(filepath.Dir(configPath), installationName, node.Name)
		if err != nil {
			return err
		}
		values.Nodes[node.Name] = nodeValues{Role: node.Role.String(), Zone: node.Zone, SecretName: secretName}
		secrets = slices.Concat(secrets, []byte("---\n"), secret)
	}
	encodedValues, err := yaml.Marshal(values)
	if err != nil {
		return err
	}
	if err := durable.WriteFile(GetSecretsPath(directory), secrets, 0o600); err != nil {
		return err
	}
	const header = "# Wisp rewrites this file. Put your own values into another one.\n"
	return durable.WriteFile(GetValuesPath(directory), append([]byte(header), encodedValues...), 0o644)
}

// readNodeAddress refuses the directory of another node, such as a copy, and an address that the chart does not provide.
func readNodeAddress(configPath, installationName, nodeName string) (server.NodeAddress, error) {
	config, configErr := server.LoadConfig(configPath)
	expectedText, nameErr := FormatNodeAddress(installationName, nodeName)
	if err := errors.Join(configErr, nameErr); err != nil {
		return server.NodeAddress{}, err
	}
	node := config.Nodes[slices.IndexFunc(config.Nodes, func(node server.NodeAddress) bool { return node.Name == config.Name })]
	if actualText := node.Name + "=" + node.Address; actualText != expectedText {
		return node, fmt.Errorf("%s: expected node %s, actual node %s", configPath, expectedText, actualText)
	}
	return node, nil
}

// encodeSecret names the Secret after its content. So new keys change the pod's template, and the pod cannot start with the earlier ones.
//
// It omits the first-start permit, because no marker outlasts a namespace whose volumes are deleted. See journal/kubernetes.md.
func encodeSecret(nodeDirectory, installationName, nodeName string) (secretName string, secret []byte, err error) {
	entries, err := os.ReadDir(nodeDirectory)
	if err != nil {
		return "", nil, err
	}
	files := map[string][]byte{}
	for _, entry := range entries {
		if extension := filepath.Ext(entry.Name()); slices.Contains([]string{".toml", ".pem", ".v1"}, extension) {
			if files[entry.Name()], err = os.ReadFile(filepath.Join(nodeDirectory, entry.Name())); err != nil {
				return "", nil, err
			}
		}
	}
	encodedFiles, err := json.Marshal(files)
	if err != nil {
		return "", nil, err
	}
	secretName = fmt.Sprintf("%s-%s-%.10s", installationName, nodeName, object.ComputeDigest(encodedFiles).Hex())
	secret, err = yaml.Marshal(map[string]any{
		"apiVersion": "v1", "kind": "Secret", "immutable": true, "data": files,
		"metadata": map[string]any{"name": secretName, "labels": map[string]string{"wisp-keys": installationName}},
	})
	return secretName, secret, err
}
