version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - errorlint
    - forbidigo
    - gocritic
    - intrange
    - misspell
    - nilerr
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usetesting
    - wastedassign
  settings:
    forbidigo:
      forbid:
        - pattern: ^synctest\.Test$
          msg: use bubble.RunTest, since .ci/run tests this package with the race detector on several processors
  exclusions:
    rules:
      - linters: [forbidigo]
        path-except: ^internal/(auth|clientcli|external|memoryguard|moqclient|quota|relay|transport)/
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
