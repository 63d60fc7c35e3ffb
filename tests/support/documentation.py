import re
from pathlib import Path

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"


def extract_example(page, language):
    """Returns the fenced code blocks of `language` in docs/`page`, joined as one program."""
    text = (DOCS_DIRECTORY / page).read_text()
    blocks = re.findall(rf"^```{language}\n(.*?)^```$", text, re.MULTILINE | re.DOTALL)
    assert blocks, f"{page} has no {language} example"
    return "\n".join(blocks)
