version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, gocritic, misspell, nolintlint, revive, unconvert, usestdlibvars]
  settings:
    nolintlint: {require-explanation: true, require-specific: true}
    errcheck: {exclude-functions: [github.com/wisp-registry/wisp/internal/base/immutable.RemoveAll]} # The preset exempts os.RemoveAll.
    depguard:
      # Imports point downward: cli, lab, registry and agent, client, transport, protocol, formats, utilities.
      rules:
        product:
          files: ["**/internal/registry/**", "**/internal/agent/**", "!$test"]
          deny:
            - {pkg: github.com/wisp-registry/wisp/internal/cli$}
            - {pkg: github.com/wisp-registry/wisp/internal/lab}
        registry:
          files: ["**/internal/registry/**"]
          deny: [{pkg: github.com/wisp-registry/wisp/internal/agent}]
        agent:
          files: ["**/internal/agent/**", "!$test"]
          deny: [{pkg: github.com/wisp-registry/wisp/internal/registry}]
        libraries:
          files: ["**/internal/{client,transport,protocol,recipe,bundle,ociimage,debuginfo,manifest,delta,object,wire}/**", "!$test"]
          deny:
            - {pkg: github.com/wisp-registry/wisp/internal/cli$}
            - {pkg: github.com/wisp-registry/wisp/internal/lab}
            - {pkg: github.com/wisp-registry/wisp/internal/registry}
            - {pkg: github.com/wisp-registry/wisp/internal/agent}
        transport:
          files: ["**/internal/transport/**"]
          deny: [{pkg: github.com/wisp-registry/wisp/internal/client}]
        protocol:
          files: ["**/internal/protocol/**"]
          deny:
            - {pkg: github.com/wisp-registry/wisp/internal/client}
            - {pkg: github.com/wisp-registry/wisp/internal/transport}
        formats:
          files: ["**/internal/{recipe,bundle,ociimage,debuginfo,manifest,delta,object,wire}/**", "!$test"]
          deny:
            - {pkg: github.com/wisp-registry/wisp/internal/client}
            - {pkg: github.com/wisp-registry/wisp/internal/protocol}
            - {pkg: github.com/wisp-registry/wisp/internal/transport}
        codecs:
          files: ["**/internal/{manifest,delta,object,wire}/**", "!$test"]
          deny:
            - {pkg: github.com/wisp-registry/wisp/internal/recipe}
            - {pkg: github.com/wisp-registry/wisp/internal/bundle}
            - {pkg: github.com/wisp-registry/wisp/internal/ociimage}
        utilities:
          files: ["**/internal/base/**", "!**/internal/base/testenv/**", "!$test"]
          deny: [{pkg: github.com/wisp-registry/wisp/internal/}]
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt, goimports]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
