"""Each source directory includes only those that precede it in docs/architecture.md."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]


def test_includes_follow_the_documented_order():
    layers = re.findall(r"`src/([\w/]+)`", (ROOT / "docs/architecture.md").read_text())

    def get_layer_index(path):
        indexes = [index for index, layer in enumerate(layers) if path.is_relative_to(layer)]
        assert indexes, f"docs/architecture.md omits src/{path.parent}"
        return max(indexes, key=lambda index: len(layers[index]))

    source = ROOT / "src"
    violations = [
        f"{path} includes {included}"
        for path in [*source.rglob("*.h"), *source.rglob("*.cc")]
        if not path.stem.endswith(("_test", "_testing")) and path.parent.name != "testing"
        for included in re.findall(r'#include "((?!tidepool/).+)"', path.read_text())
        if get_layer_index(Path(included)) > get_layer_index(path.relative_to(source))
    ]
    assert not violations
