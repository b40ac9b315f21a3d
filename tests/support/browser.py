"""Runs a headless Chromium that can reach only 127.0.0.1."""

import os
import shutil

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from support.cluster import wait_until

BROWSER_OPTIONS = [
    "--headless",
    "--disable-gpu",
    "--disable-dev-shm-usage",
    "--disable-background-networking",
    "--disable-component-update",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    "--window-size=1280,1000",
]


def start_browser() -> webdriver.Chrome:
    paths = {name: shutil.which(name) for name in ("chromium", "chromedriver")}
    assert all(paths.values()), f"these programs must be on PATH: {paths}"
    options = webdriver.ChromeOptions()
    options.binary_location = paths["chromium"]
    # Chromium refuses to start its sandbox as root.
    for option in BROWSER_OPTIONS + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(option)
    return webdriver.Chrome(options, Service(paths["chromedriver"]))


def set_viewport(page, width: int, height: int) -> None:
    """Unlike a window, a viewport can be as narrow as a phone."""
    metrics = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": width < 500}
    page.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)


def get_texts(page, selector):
    script = "return [...document.querySelectorAll(arguments[0])].map(item => item.textContent)"
    return page.execute_script(script, selector)


def wait_for_text(page, selector, expected):
    wait_until(
        lambda: any(expected in text for text in get_texts(page, selector)),
        f"{selector} contains {expected!r}",
    )
